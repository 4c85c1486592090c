# One device's sightings judged another's frames

**Who found it.** A model testing the connectors, and another that followed its lead.

**How it showed.** A model moved a station to a PDC with the same stream id. For 20 s its good frames were `unknown configuration`. If the two were set up alike, the old one confirmed frames that were misread after an edit of the new.

**Cause.** Both devices are sighted around a move, and only the stream's id told their sightings apart.

**Fix.** That number now also has a tag of the device's address and of the PMU's id. Readers of any release only compare it. The device that the site's first model gave a station has no tag, so an upgrade changes nothing for it.

**Option not taken.** Saving sightings only within their model's span leaves the frames next to the move between two devices' sightings. By the reader's rules, a PMU whose place differs would also be unconfirmed for a minute.

**Cost.** A station that was added or moved under release 0.4 gets a new number as its concentrators are upgraded. By reading, up to a minute of its frames may then be `configuration unconfirmed`, if it pushes and has one reader. Agents add no tag, and two tags agree once in 65,536 times.

**Test.** tests/lab/devices/test_moves.py.
