# Deleted windows were summarized again, with a lasting doubt

**Found by** models that tested the stores.

**How it showed.** A store returned after the others had deleted its last windows, or a cell was added after estimates had been deleted. From then on, trends of that time exited with 3, with unchanged figures.

**Cause.** The maker read a deleted window, and stored the read's doubt in a new edition. The returning store's leftovers set that off before three stores had vouched for the old one. A new cell had no summaries at all.

**Fix.** A sound summary of a deleted window is made again only if three stores hold more than it has. Otherwise the maker waits for the others to vouch. It doesn't read a cell's estimates for a time at which no model had that cell and no store has any.

**What failed.** The new cell is right now, but the returning store is not. The tester's case still shows the bug, and so does a simulated store that wakes from a long pause and reaches only two others. Perhaps repair copies its leftovers to two others, so that three hold more. That wasn't traced.

**Tests.** Neither part has a test in the repository. One on real processes took too long.

**Cost.** The returning store keeps its leftovers until three others vouch.
