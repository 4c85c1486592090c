# Floats spoilt the flows of very short branches

**Found by** a model testing values.

**How it showed.** A flow that Python computed across 0.00001 pu was up to 2 MVA off.

**Cause.** The library rounded the record's voltages to 32-bit floats.

**Fix.** Magnitudes and angles are 64-bit.

**Test.** `test_python_can_work_out_the_flow_on_a_very_short_branch`.

**Cost.** Eight more bytes for each bus in a Python record.

**JSON** kept a float's digits for longer. Nine decimals for every bus were written and taken out again: they change the text of every stored estimate, so that it no longer equals what release 0.4 prints for it. The decoder now marks the buses whose step is under 0.000001 pu, and only those get all 64 bits. At first they got them in old estimates too, which failed both tests of upgrades; earlier revisions now keep their text. A fixed number of decimals was a wrong guess there too, as a small angle then has fewer digits than its float. `test_json_gives_the_flow_on_a_very_short_branch` was an expected failure, and passes unchanged. In three alternate runs of `format_bench` on crowded cores, decoding a whole estimate took 351 to 390 µs, against 318 to 343.

**Split sections** have 32-bit floats in a part of the record that released readers allow no more bytes in, and every subscriber needs it. A sigma needs only 16 of its 32 bits, so the other two bytes hold the rests. Older readers get a sigma that is up to 2% wider.

**A moved branch** had the same fault, and worse. A bus's step suits the branches that the model gives it, and a short branch can be switched to a bus with only long ones. A finer layout would be misread by released programs that derive it. So such a bus is sent once more, as a section with its own number.
