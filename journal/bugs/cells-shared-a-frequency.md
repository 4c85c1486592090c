# Cells on different islands shared a frequency

**How it showed.** An area spanned three cells, and only the middle one saw it split. The other two got one `checked` frequency, unless they differed by 0.02 Hz.

**Cause.** A joined record kept one cell's value for all the buses that no cell listed.

**Fix.** Both libraries keep each cell's value, and `frequency_at` gives a bus its own cell's. JSON and protocol 1 have room for one, so that is `contested` whenever several cells share it. Listing each cell's buses there would be better, but a joiner doesn't know their areas.

**Test.** `IslandFrequencies.AreNotSharedByCellsThatSeeNothingOfTheSplit`.
