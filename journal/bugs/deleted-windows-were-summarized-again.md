# Deleted windows were summarized again, with a lasting doubt

**Found by** models that tested the stores.

**How it showed.** A store returned after the others had deleted its last windows, or a cell was added after estimates had been deleted. From then on, trends of that time exited with 3, with unchanged figures.

**Cause.** The maker read a deleted window, and stored the read's doubt in a new edition. The returning store's leftovers set that off before three stores had vouched for the old one. A new cell had no summaries at all.

**Fix.** A sound summary of a deleted window is made again only if three stores hold more than it has. Otherwise the maker waits for the others to vouch. It doesn't read a cell's estimates for a time at which no model had that cell and no store has any.

**What failed.** That alone didn't help the returning store. Its leftovers made the others think that the window still awaited its summary, so repair copied them to two stores that had deleted it. Three then held more than the summary named. Now a store that has deleted a window doesn't take it for waiting again.

**Tests.** `Summaries.AreNotSpoiltByAStoreThatWakesAfterTheirFramesAreDeleted`. The new cell has none in the repository.

**Cost.** The returning store keeps its leftovers until three others vouch.
