# Reading an EMS's model

A utility's model is node-breaker CIM. Release 0.3 refused it, and dropped the switches of a RAW file.

## Which sections are buses

Svedala's TP file has 237 topological nodes, and only 118 of them have a voltage. The rest are spare bars and stubs between open switches.

| Option | Result |
|---|---|
| Every section is a bus | Half of the buses would be unobservable for ever. Not built. |
| Only live sections | A dead voltage level's equipment has no bus to hang on, and a branch needs two. Not built. |
| Live sections, and one for each voltage level that is all dead | 118 + 5 buses. Chosen. |

Both readers fill one `NodeBreakerCase`, and one function finds the buses. Svedala taught two rules. 46 of its switches are closed but out of service, and its TP file has them open. One closed breaker is retained, and
has a topological node on each side. It became a branch without impedance, which the model already had for RAW. The same serves for a closed bypass, since a branch can't have one bus at both ends.

A RAW file's branch that is open at one end first got a bus there too. That turned a 14-bus file with two such lines into 16 buses, with 76 MVA of mismatch at voltages that the file doesn't have. It is out of service again, as before.

## Numbers

Numbering buses in order would renumber them all when a substation is added. A table kept by the site would be the most stable, but then `import`, `estimate` and `plan` would give other numbers than the site.
So a number is a hash of an mRID, and that of the bus bar where there is one, since exports are more careful with equipment's mRIDs than with nodes'. The cost is nine digits.

At first a bus whose first bar was out of service in a new export got its next bar's number, and so did one that gained a bar. That cut its history in two, and left filters and alarms with a number that no bus had. Three cures were weighed, and only the last was built:

| Cure | Fault |
|---|---|
| Let a dead bar head its bus at every import | A transfer bar that is nearly always dead would name buses, and a new bar would still renumber one |
| Hand the old number to the live bar | Once the bar returns and the bus splits, the number means the other half than before |
| At `model stage`, make the active model's anchor the bus's anchor again, dead or not | None for the estimator, which already allows for a dead anchor. Three places took "joined to the anchor" for "on the bus", and now share `nodes_on_their_buses`. |

## Mismatch at the solved voltages

The largest, in MVA. Each column adds one change to the one before.

| Model | First try | Magnetising split; converters by their voltages | Phase shifters from x; missing voltages filled in |
|---|---|---|---|
| Svedala | 0.72 | 0.72 | |
| Belgovia, Galia | 1.02, 6.5 | 0.57, 0.24 | |
| Britheim | 111 | 0.03 | |
| MicroGrid 2.4.15 assembled, and 3.0.2 | 6.7, 7.2 | 0.26, 0.07 | |
| MiniGrid 2.4.15 and 3.0; Portheim | 0.01 | 0.01 | |
| SmallGrid 2.4.15 | 2.3 | 0.17 | |
| MicroGrid type 2 | 144 | 2.1 | 2.1 |
| MicroGrid type 4 | refused | 38 | 1.3 |
| The Nordheim to Galia DC link | 71 | 14 | 3.4 |
| Espheim | 5,802 | 5,802 | 18 |
| SmallGrid with HVDC | 162 | 53 | 53 |
| Early 3.0 conversions of SmallGrid, MicroGrid and Svedala | 33, 83, 902 | 33, 83, 426 | 33, 83, 426 |

The files list a transformer's magnetising admittance at its first winding, but were solved with half at each end. Their SV files give converters a flow of zero, or none. Type 4's `xMin` contradicts its winding's reactance.
Espheim's SV file lacks two live buses. Starting those from zero made it worse, 9,880 MVA, because a tie converges slowly; they now start from their neighbours.

Two of the last row contradict themselves: SmallGrid's SV file has one section of a shunt on and the flow of five, and MicroGrid's flows fit a winding angle of 5° where its EQ file says 30°. That Svedala has every line out of service, and 67 kV on a 50 kV bus.

## The eight that didn't balance

Each branch's and shunt's flow is now compared with the SV file's, where that has one, and a note names the equipment that differs. No model that balances gets such a note.

| Model | MVA | Cause | Now |
|---|---|---|---|
| Early SmallGrid | 33 | 13 shunts' counts of sections contradict their flows. | The flow decides: 0.007 |
| MicroGrid type 4 | 1.3 | `xMin` and `xMax` are those of the end steps. Taking them so gave the mismatch to 0.03 MVA at one bus. | Read so where the winding's reactance is half way: 0.26 |
| Nordheim to Galia | 3.4 | Two phase shifters were solved with 11.67 ohms, where the standard's curve gives 11.93. Taking their limits for the end steps' made it 7.4. | Both are named. |
| Early MicroGrid | 83 | The winding angle, and a table that has a ratio of 1.005 at a step that was solved with 1 | The transformers are named. |
| Early Svedala | 426 | The SV file contradicts itself, as with 272 Mvar in a reactor of 150 that is off. | 21 pieces are counted, and the first of each kind named. |
| Espheim | 18 | The SV file lacks two live buses. | That is noted. |
| SmallGrid with HVDC | 53 | Two buses stand exactly at their shunts' target voltages, which the listed sections don't give. | Only the buses are named: the file has no branch flows. |
| MicroGrid type 2 | 2.1 | Two transformers were solved with a reactance that depends on the tap, which the EQ file leaves out. See below. | Only the bus is named: the file has no branch flows. |

In MicroGrid type 2, each converter's power follows from the SV file's DC voltage, current and losses, or from its set point. With the solved voltages, that gives the reactance with which each of the four converter transformers was solved. The EQ file has 13.2% for all four, and no table of steps.

| Transformer | Step | Solved with | At the end of its range, along a parabola |
|---|---|---|---|
| NL_TR2_HVDC1 | 4 of ±10 | 13.0080% | 12.000% |
| NL_TR2_HVDC2 | -2 of ±15 | 13.1786% | 11.995% |
| The two in BE | 2 and -4 of ±5 | 13.2000% and 13.1998% | 13.200% |

So the solver's model had 13.2% at the neutral step and 12% at the ends for both Dutch units, and the export lost that. The mismatch of 2.05 MW and 0.33 Mvar is the same 1.48% of both flows, which rules out a wrong ratio. The reader has nothing to mend.

## Speed

94 copies of Svedala: 695 MiB of XML, on one core of a machine with a load of about 50. One run each.

| Design | Time | Memory |
|---|---|---|
| Keep every file's XML tree, and walk an object's elements for each property | 35 s | 2.07 GB |
| Copy each object's properties into one list, resolve links once, and free the tree | 21 s | 2.01 GB |

In the first, 56% of the time was cache misses in the tree and in looking up mRIDs again. The site's grid.m for that model has 28 MB, and takes 1.2 s and 240 MB to read.
