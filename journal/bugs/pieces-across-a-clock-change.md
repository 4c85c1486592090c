# `in_pieces` repeated or dropped time as summer time began or ended

**Found by** a model testing with real files.

**Cause.** Python adds to and compares times of one zone by their wall clock.

**Fix.** The span's start is put into UTC first. So the pieces' limits are now in UTC.

**Test.** `test_pieces_of_a_span_do_not_overlap_as_summer_time_begins` fails without the fix.
