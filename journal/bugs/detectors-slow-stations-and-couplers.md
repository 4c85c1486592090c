# The detectors didn't allow for slow stations, sections and couplers

**Found by** a model testing switching and devices. The last three rows are from the project's own known issues.

| How it showed | Cause | Fix |
|---|---|---|
| Where only stations slower than the site show the grid, trips and frequencies raised nothing, and alarms never ended. Oscillations went untold too. | The estimates between their frames counted as darkness, and a dark branch as closed and unread. | Such an estimate leaves the row out of its tick. Each row has its own time, and a limit goes by the last tick that had it. |
| A grid that a reported split had parted raised `confirmed` angle alarms, and no island at a slow slip. | Islands and gauges each joined the model's buses by the model's ends. | Both use one `Wiring`, with the estimate's sections and moved ends. |
| Buses that hung on a closed coupler were an island, and had no angle, over HTTP too. | Nothing joined two of the model's buses. | The detectors go by the two voltages, so SCADA's word can neither raise nor hide an island. HTTP goes by the switching state, and calls the angle `contested` on SCADA's word alone. |
| A restart ended a dark section's alarm. | Only memory had which section was outside. | The event stores it. |
| A site of one or two frames a second had no frequency or island alarms. | Angles can't count the whole turns between such frames. | The stations' own frequencies count them. |
| A standby missed faults of under four cycles. | It took 15 estimates a second. | It takes the same ones as the first gateway. |
| A fault as the stores froze was told under two ids. | For that reason too, the standby dated it a tick later. | The same. |

**Tests.** `tests/lab/subscribers/test_slow_and_switched_events.py`.

**What was dropped.** Holding a slow station's last value is simpler. By arithmetic it would give each swing images at 5 Hz less its frequency, so it wasn't built. The detectors still don't use the client's `FlowCalculator`: that works on records, and they also serve `meridian estimate`, which makes none.

**Cost.** A standby takes and keeps two to four times as many estimates. A site with slow stations keeps one more number for each branch and tick.

**Still wrong.** Two gateways that got different estimates while neither reaches the stores can still give one event two ids, since they have nothing to agree through. The console's own angle pairs don't know of closed couplers.
