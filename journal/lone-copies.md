# Why the judge couldn't work a value out again

## The problem

In one storm run on a cluster of 11,000 buses, one value of 61,579 was 0.026 pu from what the benchmark's own solver made of the findings. Nothing in one process had shown it.
The suspicion was that the record doesn't say which of a station's two copies was used.

## Finding it

`checks_bench storm --buses 3000 --from 6 --seconds 4 --recompute-every 1`, with copies lost on their way to the estimator:

| Lost at each timestamp | Values | Differing |
|---|---|---|
| 5% of the copies, one by one (`--lost-copies`) | 525,969 | 0 |
| 40% of them | 471,306 | 0 |
| All copies of 40% of the concentrators (`--late-concentrators`) | 452,716 | 131 |

So the first guess, single lost copies, was wrong. The lying concentrator is then still accused, and its lone copies are flagged. An overloaded cluster loses whole concentrators' batches.
Three causes lay behind that row.

| Cause | Whose fault | What it looked like | Fix |
|---|---|---|---|
| With too few second copies to differ from, the liar isn't accused, and nothing names its copies | The record's | Many buses of one estimate, by up to 0.06 pu | The record lists lone copies by concentrator |
| The judge kept its matrix regular with a pull of 1e-4, which is a prior of 100 pu. A combination of zero injections in which an unobservable bus nearly cancels then says something, though exactly it says nothing. | The judge's | One to four weakly determined buses, by 0.003 to 0.03 pu. The judge's sigma was down to a fifth of the estimator's. | A pull of 1e-9 |
| The judge took any signed current under 1.15 times its line's charging for an open line's | The judge's | A contested bus with the signed solve's value, by up to 1 pu | It compares the angle too |

The second fits the cluster's one value best, but that run's frames weren't kept. With the record mended, 33 of 683,644 values still differed. With all three, none of 1,830,366 did.
The judge's tolerances are unchanged. Where two copies differed it still insists on the honest one.

## Ways to name a lone copy

- **A finding for each.** Released clients and the incidents take any finding on a station for trouble, so a dead concentrator would mark 160 sound stations.
- **No record, and a search.** That is what `replay` did, for at most 16 stations. A late concentrator leaves up to 160.
- **A list in a section that released clients pass over.** It takes 2 bytes a station, and nothing in calm. This was built. Stations with one path are left out, as the list would hold them all.
