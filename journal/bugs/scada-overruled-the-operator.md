# SCADA overruled the operator, and an export's terminals overruled SCADA

Found by models testing switching, upgrades and real files. A report of a breaker kept a line open that the operator had closed. A report overruled a setting from release 0.3 until some other order existed. A line whose terminals were exported as disconnected stayed open when its breakers closed.

Precedence held only between two words on one device, and a shortcut left old settings out of the state.

`positions_from` now settles words on devices in one path, once the upgrade is finished. The design was to change `arrange`, but old estimates and released clients derive their switching from the recorded state with that function. So the state itself leaves out the overruled reports. A terminal becomes unknown and not closed, since it may stand for jumpers that were taken away.

While an order holds a branch closed in a model with switches, each plan takes one more pass over them, on a worker.

Three tests in `tests/lab/operating/test_switching.py` failed without the fix. My first file for the terminals' test marked the line as unavailable, so it failed with the fix too.
