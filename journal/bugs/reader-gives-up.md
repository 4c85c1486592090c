# Readers gave up on their frames or their device, or fought over it

**Found by** models testing the clients and connectors, and the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| An agent sent nothing while its disk stalled | The spool was written on the thread that reads the device | `SpoolWriter`, on a thread of its own, with up to 64 MB waiting |
| An agent dropped its spool when its disk turned read-only | Files were opened for writing, and a failed read counted as lost frames | They are opened for reading then. A file that can't be read is tried again every second, and later frames go past it. |
| A multicast device wasn't read after its interface was remade | The group was joined once | It is joined again while the device is silent |
| One that answers the asker was never read | Requests left by the socket that is bound to the group | They also leave by one of the reader's own. The first is kept, for a device that answers to the group at the asker's port. |
| A replaced concentrator booted again and took half a device's frames | It is never told, and the first on a list never gave way | One that reaches no estimator and too few stores yields after five evictions, until it reaches them |
| A `udp://` device with one stream lost a quarter of its frames after a failover | The stand-in turned off the stream that the first had taken back | A reader turns off only a stream that still comes to it |
| A PDC that serves its newest client was fought over | `init` and `roster add` gave its stations different concentrators; and a station that the stream lacked called readers back that had given way | A stream's stations get one list, and move together. Such a station is passed over. |

**What is left.** A site whose lists for one stream differ already, or are written so, keeps them. A device that [hangs up very quickly](quick-hang-ups-lost-a-path.md) is still taken for one that serves a single client.

**Tests.** `tests/agent/disk_spool_test.cpp`, `tests/devices/session_test.cpp`, and `tests/lab/devices/test_devices.py`.

**Cost.** An agent that is killed also loses the frames that its disk had not yet taken, if they weren't acknowledged.
