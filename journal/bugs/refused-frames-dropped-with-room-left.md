# Refused frames were dropped although memory had room

**Who found it.** It was the admitted rest of an earlier fix.

**How it showed.** A banned concentrator with a full disk dropped six frames after 15 minutes. It would have saved them when the ban was lifted.

**Cause.** Any failed write counted as a shortage of room.

**Fix.** They are given up only when half of the spool's memory is taken too.

**What can't be fixed.** When all room is gone, some frames must go. Those that working stores have refused for long are the least likely to be saved.

**Tests.** `ThoseThatAreRefusedForLongOnAFullDiskStayWhileMemoryHasRoom`. The test that demanded the drop now fills the memory first.
