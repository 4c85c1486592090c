# Queries overlooked a station that came and went within their span

**Found by** a model testing the clients and connectors, at 10f388f.

**How it showed.** A station was added and removed within a query's span. `--stations 16` was refused with `no station 16`, `completeness` exited with 0 and had no row for it, and its 487 corrected frames were exported without the `corrected` mark.

**Cause.** Queries looked only at the models at the span's two ends, and at the last.

**Fix.** They look at every model that held in the span. Exports got that with [the fix for scheduled models](scheduled-model-acts-today.md), and `completeness` in cd0f668.

**Test.** `test_queries_see_a_station_that_came_and_went` in `tests/cluster/test_scheduled_models.py`.

**Cost.** A report may unpack each model of its span. That was not measured.
