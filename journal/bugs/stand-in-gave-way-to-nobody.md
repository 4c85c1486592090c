# A stand-in that heard no estimators gave way to nobody, and never dialled again

**Who found it.** A model testing the day's fixes.

**How it showed.** The first concentrator was dead and the estimators were down. The device hung up twice in half a second, and had no client from then until the estimators returned.

**Cause.** Quick hang-ups make a reader guess that it has a rival, and stop. With no word from the estimators, a stand-in wanted a device only if it was reading it, so the guess stood for good.

**Fix.** It remembers that it let go on a guess, until it hears the estimators. So it tries again after 4 s and then ever more rarely, as other readers do.

**Cost.** The frames until that try are still lost. A real rival loses a few at each try.

**Test.** `test_a_stand_in_that_hears_no_estimators_dials_again_after_it_has_given_way`.
