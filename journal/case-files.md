# Reading cases

## MATPOWER cases are programs

case33bw lists ohms and kilowatts, and converts them in code below the tables. A reader that scans for tables gets
impedances 16 times and loads 1,000 times too large, and says nothing.

| Option | Verdict |
|---|---|
| Scan the tables, refuse any other statement | Safe, but turns away the distribution cases. |
| Recognise the known conversion lines as text | Breaks on the first respelling. |
| Call Octave | A large dependency, and it would run a stranger's file with the user's rights. |
| Evaluate a small subset, refuse the rest by line | Chosen. Its work is capped at 20 values for each byte of the file. |

## Writing a case that reads back exactly

A model's hash must survive a trip through the site's files. Megawatts divided by the base and multiplied back, or a
phasor turned to degrees and back, can move the last bit. A second, exact copy of the values in extra fields would have
silently overruled a user's edits to the ordinary tables. So every converted value is rounded to 14 digits in the file's
units when it first enters. All 23 public cases and the generated grids read back bit for bit, and the fuzzer checks it.

## Branches without impedance

Merging their buses is exact, but takes away bus numbers that channels name, and a tie that can open. They get
j1e-5 pu instead, the smallest value in ACTIVSg10k, on which the solver is tested. Merging was not built.

## What the mismatch showed

| File | Largest mismatch | Cause |
|---|---|---|
| IEEE 14 (v33, v35), IEEE 118, ACTIVSg2000 as RAW | 0.013, 0.09, 1.5 MVA | The size that rounded voltages leave |
| WECC 240 (v34) | 510 MVA at four buses, under 5 elsewhere | Those loads have a constant-power part of exactly 500 + j100, which the voltages don't reflect. The fit elsewhere confirms the signs of the voltage-dependent parts. |
| case9241pegase | 4,178 MVA; median 0.009 | Its stored voltages aren't a solution: SciPy gives the same figure. |
| The four files with three-winding units | 150 to 1,300 MVA around the units | They look edited or unsolved: one has a bus at angle 0 among neighbours at -7° to -11°. So they can't confirm the model, which rests on constructed tests. |

Respelling a RAW file with no-break spaces hid the ends of its sections, and the error came many lines later. Records
in the sections that Meridian doesn't need are now checked too.
