# A device with one path lost all that it sent to a hung concentrator

**Who found it.** A model that compared the manual with the promises.

**How it showed.** The promise allows a failover 0.3 s of frames. A concentrator that was stopped cost over 2 s.

**Cause.** The kernel kills such a concentrator after 2 s, to free the device. The frames of that time were in its socket, and went with it.

**Fix.** The kernel first sends the loop's thread a signal, and wakes the process if it is stopped. The handler copies the sockets' bytes, closes them, writes one file and kills the process. The next process takes the file's frames for held ones, which sightings judge. The kernel still kills it 0.2 s later in any case.

**Rejected.** A shorter limit would kill concentrators on busy machines. A second process that holds the socket would keep stand-ins out whenever both froze.

**What is left.** No handler runs in a frozen control group, on a frozen machine, or in a thread that is stuck in the kernel. Those cases lose 0.2 s more than before. A socket that fills within the 2 s gives only what fitted.

**Test.** `test_a_device_with_one_path_loses_no_frame_that_it_sent_to_a_hung_concentrator`.
