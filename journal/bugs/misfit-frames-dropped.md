# Frames that fit no configuration were dropped

**Who found it.** A model that compared the manual with the promises.

**How it showed.** A device sent longer frames for two seconds, and went back before it gave a configuration. The archive had none of their bytes.

**Cause.** A frame could only be filed under a configuration of its size.

**Fix.** Such a frame goes on whole, under the last configuration marked as a guess. Concentrators file it by its header. The archive's readers already call it `undecodable`, so no format changed. Release 0.4 would count it as forged, so it is kept only once the upgrade is finished. `completeness` counts it as missing, and not as forged.

**Still lost.** Frames over 8 KB, which is a stored frame's limit, and those of a device that has never given a configuration.

**Tests.** tests/lab/devices/test_kept_frames.py.
