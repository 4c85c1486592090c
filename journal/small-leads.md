# A small lead blames nobody

## The problem

A frame that was read 20 ms to 0.5 s before its timestamp was `stamp far from now`, unless one of three rules excused it. Each covered one way for the site's own clocks to be behind. After a silence of four minutes none did, and 615 good frames were disputed. The other way round, a resent frame with no age was good if it fitted a live frame's sequence number to within 0.25 s, so a clock that was 150 ms ahead got no remark.

## Options

| Option | Verdict |
|---|---|
| Keep the last confirmed time for longer | Two crystals part by 20 ms in 100 s, so no length is enough. Not built. |
| Never blame a small lead: `time unconfirmed`, or `time presumed` if most stations share it | Chosen. The bound on the site's possible lag and the guess that a clock is slow both go. |
| Delete the kept time too | It still clears frames on two witnesses, and is all that keeps `late` off them while the site's clocks are ahead. It stays. |

`time unconfirmed` gives way to the other path's verdict, so a slow second path would have cleared a fast clock. A small lead therefore has a code of its own, which holds as an early reading does.

A resent frame with no age is now always `time presumed`, and the runs of sequence numbers go. The simulator tells ages for resent frames only. Its links play their delays after the sender, so an age on a live frame would make a late station look like a stalled link.

`NoVerdictClaimsMoreThanIsShown` draws steps of the site's clock, silences, cuts and fast stations. Its first form counted any blame, and so also showed another case: a station that tells no times, was silent, and whose link then stalls for over 10 s seems to be that far behind. It also put three different frames into one slot, of which the stores keep two.

That case came from the test of whether a frame may only have been held up. Its stamp had to be within 5 s of where the last right frame pointed, either way. But only a stamp that falls short is evidence against a clock, since a device may be silent for any time. With silences of up to 30 s, and any blame counted, the property blamed 645 good frames in 2 of 16 seeds, and now blames none.
