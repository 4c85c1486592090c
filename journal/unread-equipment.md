# Equipment that the readers drop

Each reader listed what it understood and passed over the rest. A bus with nothing listed is a zero injection, which is the estimator's strongest row. So a converter in `mpc.convdc` put a bus 0.031 pu off at a sigma of 0.004, with no finding. Other products' files showed two more ways: a RAW load netted with its `DGENP` gave a loose bound of 0.044 for an error of 0.091 pu, and an SSH file's `Equipment` replaced an EQ file's class.

## The invariant

Whatever a file has that may carry current is read, or else named, and the model allows its bus that current. `tests/grid/carried_current_test.cpp` plants equipment at random buses, and checks the notes, the zero injections and the ranges. It also checks that buses with nothing stay zero injections.

| Property, 400 seeds each | Failed before | After |
|---|---|---|
| Tables of MATPOWER | 400 | 0 |
| Records of RAW | 400 | 0 |
| Classes of CGMES | 391 | 0 |
| A vaguer class, in any order of files | 107 | 0 |
| A zero in the SV file | 202 | 0 |

The first three plant two faults a seed, so they say nothing of how common these are. Of the 30 public cases at hand only Svedala's model changed, by its two SVCs.

Each reader now goes the other way round. MATPOWER marks the tables that it visits, and has a list of those that carry no current. CGMES accounts for every terminal. RAW accounts for every terminal record, and for what follows its last section.

A second reading of the three readers found three more ways, which the tests now plant too:

| Way | Now |
|---|---|
| A bus of a generator's type with no generator was a zero injection. So were all of them in a case without `mpc.gen`. | Any current may flow there. Three of the public cases at hand have one such bus. |
| `mpc.gen_wind` passed in silence for more columns of `mpc.gen`, if it happened to be as long. | Such a table gets a note, and counts as equipment if a column of it is all buses. |
| A CGMES `Clamp` freed only its own node, and a `Cut` without terminals nothing, though the current passes the line's ends. | Both ends are freed. |

The EQ, SSH, TP and SV files of MicroGrid's Belgian part were each written again in 20 ways, such as other encodings and line ends. All gave the same model but the empty files, which were refused.

## What an unknown injection may be

The first guess was that it is enough for such a bus to be no zero injection. But it then counts as an idle load, which may only draw, and no more than the largest load at its voltage. A converter that exports would be flagged, and would break loose bounds.

| Option | Cost |
|---|---|
| A new section in the stored model | Subscribers of release 0.5 would refuse the model. Not built. |
| A huge generator that is out of service | It shows in counts, events and the guess about step-ups. Not built. |
| A limit of `none`, which `seal` makes from a mark on the bus | No new format, and the operator can narrow it in limits.csv. Chosen. |

An unknown table could have been refused. That shuts out cases whose extra tables are harmless, so every whole number in it that is a bus's counts instead. A status of 1 then frees bus 1, which costs a claim and gives no wrong answer.

## Netting

Ranges for each load apart would need the equipment in every model, and cells and split buses have none. So a load that gives power becomes a generator, but only where it can share a bus with another load. Done always, it would leave a load of -0.01 MW no room to grow.

## Zeros

A solver may really have shed a load, or moved a tap to 0. So the model is built with the SV file's zeros and without, and each is believed only if its own buses balance better with it. That builds a model up to three times, but parses it once.

## Feeders

If no feeder ever made a zero injection, no feeder's current would check anything, as it only relates two voltages across 1e-5 pu. A feeder of "all the load" is the user's word that no load is left, so that one still does. A generator's feeder says nothing of load, and no longer does. That replaced the mark which a site wrote beside every generator.
