# `/topology` and `/model` gave what they didn't know as modelled

Found by a model testing switching. A lost cell's open lines were called closed and `good`. The operator's tap wasn't among the points that differ, and `/model` ignored orders by name.

The view took a cell without a record for one with nothing switched. It now lists `missing_cells` and leaves their points out. Refusing the whole answer would have let one cell hold up the others. The model as ordered now takes its branches from the same arrangement as the estimates.

Three tests in `tests/lab/operating/test_switching.py` failed without the fix.
