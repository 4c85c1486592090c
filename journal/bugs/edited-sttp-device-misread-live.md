# Estimates and `forward` misread an edited STTP device

**Who found it.** A model testing the connectors. [An earlier fix](sttp-frames-depend-on-their-reader.md) mended only the archive.

**How it showed.** A publisher announced a change, exchanged two currents of a device, and took 4 s over its metadata. `forward` gave each current under the other's name meanwhile.

**Cause.** Frames went on as before until the metadata came.

**Fix.** After the notice, a device's frames go only to the archive from the first in which one of its values jumps.

**Rejected.** Withholding all of the publisher's devices. Any edit of a large PDC would then darken the grid.

**Cost.** A real event in those seconds keeps the devices that see it out of the estimates until the metadata comes. So does a noisy analog value.

**What is left.** An edit that moves no phasor by 2%, or that shows in the values before its notice, is still misread live.

**Test.** `test_an_edited_sttp_device_is_not_misread_live_and_its_neighbours_go_on`.
