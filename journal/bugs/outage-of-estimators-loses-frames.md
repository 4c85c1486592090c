# An outage of the estimators lost frames of devices with one path

**Who found it.** A model that compared the manual with the promises.

**Cause.** A concentrator that reached too few estimators hung up for 0.6 s now and then, in case a stand-in did better. When the estimators themselves were down, nobody took the device meanwhile.

**Fix.** A stand-in that reaches the estimators, and dials a device in vain, tells the stores. A concentrator that reaches the stores hangs up only when they say so.

**Rejected.** A first version simply kept the device while the stores took its frames. A concentrator that alone was cut from the estimators then kept its devices out of every estimate.

**Cost.** A new message, 0x2D, after the upgrade. A concentrator that reaches neither estimators nor stores still hangs up, as it can't tell an outage from being cut off.

**Test.** `test_a_device_with_one_path_loses_no_frame_to_an_outage_of_the_estimators`. `test_a_concentrator_that_alone_has_lost_the_estimators_lets_go_of_its_device` guards the other side.
