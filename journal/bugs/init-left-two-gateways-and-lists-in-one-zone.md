# `init` left feeds to two machines, and some stations to one zone

**Found by** a model testing zones, and by one reading the promises against the documents.

**How it showed.** The default layout had two gateways, so two lost machines stopped all feeds. With `--paths 1` and seven concentrators, some stations' whole lists were in one zone.

**Cause.** The count of gateways went by load alone. A second concentrator in another zone was preferred only if the list had one already.

**Fix.** A site on separate machines gets three gateways, and `init`, `roster` and `doctor` warn if fewer machines have one. Two can't be refused: released sites have that layout. A list with no other zone is given one.

**Not done.** Lists that a user writes are taken as they are, with no warning about their zones.

**Tests.** `tests/lab/operating/test_status.py`. `Doctor.FindsEachFaultAndNothingElse` had two gateways in its healthy site; it now checks the warning, and goes on with three.

**Cost.** One more process, and the estimators' traffic to it.
