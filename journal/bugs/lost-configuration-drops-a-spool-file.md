# Damage to every copy of a configuration lost a spool file's frames

**Who found it.** The model that made spool files survive damage, by reading.

**How it showed.** With the start of a file overwritten, none of its sound frames was offered to the stores. An agent's spool had the same fault, and one bad sector was enough there.

**Cause.** A file's frames could use only the configurations in that file, which are near its start.

**Fix.** Each frame names its configuration by a hash. A concentrator looks for that in its other files and in its devices' live frames. After three minutes it takes any of the station's, marked as a guess. An agent looks in the files on either side, and waits until it has heard its device.

**Cost.** If a concentrator never sees that station again, the file stays, and `roster remove` waits for it in vain.

**What is left.** An agent still drops such frames if no neighbouring file has the configuration, and its device has been edited since.

**Tests.** `DamageToEveryCopyOfAConfigurationCostsOnlyTheDamagedFrames` of `PlainFrames` and of `DiskSpoolTest`, and `FramesWhoseConfigurationIsLostWaitForTheDevice`.
