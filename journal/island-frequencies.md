# An island's frequency

**The problem.** After `disturb SITE island`, six stations read 60.28 Hz and every interface gave their area's median, 59.98 Hz. The median is there so that a few liars can't move it, and it hides a few honest stations just as well.

| Option | Why not |
|---|---|
| Contest an area whenever a station disagrees | One faulty or lying device would take away the area's frequency |
| Islands by open branches alone | A split's last branches can open with no meter on them |
| Islands as areas with made-up numbers | Programs look areas up by number, and `output` needs to know the island's buses |

Those were argued and not built. The replica joins buses by closed branches, the least doubtful first, and refuses a join over an unread branch if the two sides' frequencies differ by 0.1 Hz. A side needs two stations, or a named branch beside it.
The area's own entry becomes `contested` when its parts disagree, so that released clients aren't misled either.

On 1,000 buses in two cells, an island of 40 buses across two areas read 60.277 Hz and the rest 59.977, and no calm estimate had an island.
At 11,000 buses all the frequencies take 64 µs at best, and 435 µs while any station is 0.1 Hz off its area. That runs beside the encoding of the buses.
