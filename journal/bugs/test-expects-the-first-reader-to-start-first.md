# A test expected a device's first concentrator to start first

**Who found it.** A model that ran the tests of devices on a crowded machine.

**How it showed.** `test_a_device_of_one_cell_among_several_fails_over` waited in vain for the first concentrator to read both devices.

**Cause.** The logs show that a stand-in had dialled one of them 0.4 s sooner. It rightly kept that device, which takes one client.

**Fix.** The devices take one client only once the first concentrator alone reads them. The program is unchanged.
