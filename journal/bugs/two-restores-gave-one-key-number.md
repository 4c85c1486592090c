# Two restores of one backup could give a station the same key number

Known from the fix that made frames under lost keys wait. A restored site skips a random 16 to 47 key numbers, so two restores agree once in 32 times. Frames under the first restore's key then named a key that the second one knew. They were acknowledged, and counted as forged for ever.

No choice of numbers can prevent that, since the restores know nothing of each other, and a MAC secret has only 256 numbers. So the number is no longer trusted. A restored site's concentrator checks a station's frames until one shows that it has the site's key of that number, and leaves the others unanswered. An agent of a restored site signs a waiting frame again if its proof has the number of the agent's key, but isn't that key's.

On a restored site, that costs the concentrator one look-up for each signed frame, and the agent one signature for each frame that it resends. Forged frames that come before a station's first genuine one aren't archived.

`test_frames_wait_under_a_lost_key_whose_number_is_given_again` fails without the fix.

**A second rotation.** A developer found by reading that the agent compared a proof only with its present key. After one more rotation, the frames named an earlier key that the site knew, and so waited for ever. Now the agent checks such a signature against the site's public key of that number. It keeps no earlier MAC key, so it proves every such frame anew, and readers count a copy that differs only in its proof as a repeat. `test_frames_under_a_lost_key_are_archived_after_two_rotations` shows both kinds.

An agent of release 0.4 signs nothing again.
