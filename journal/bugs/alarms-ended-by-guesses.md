# An alarm ended, or stayed open, whatever its values did

**Found by** a model testing the events of release 0.4.

**How it showed.** An alarm vanished one tick after it was told, if its bus was contested from the moment that it passed a delayed limit. A new row for a healthy bus ended an acknowledged alarm at another. After a restart, a bus that had long recovered and gone dark kept a shared alarm open. 10,000 limits that were passed at once stalled the detectors.

**Cause.** The alarm and the notice about its input hashed to one id. A watch counted the exempt buses as part of its limit. An event stored only the buses that it had ever had. Each new event was compared with all the others.

**Fix.** Only a notice's id depends on its input. Watches go by name, and get their exempt buses in place. An event stores which of its buses are back, and which table it was told under, so a gateway that still lacks that table ends nothing. Events are indexed by their limit.

**Cost.** A limit's event has 12 more bytes, and 4 for each bus that is back. They come last, where release 0.4 passes over them. There is a new version when a bus comes back, once a second at most. `LimitWatch::adopt` keeps its old guess for events that release 0.4 stored.

**Tests.** `test_an_alarm_outlasts_the_notice_that_its_bus_is_contested`, `test_a_row_for_another_bus_ends_no_alarm`, `Reporter.AnAlarmCostsNoMoreInAFloodOfThem`, `Reporter.ABusThatCameBackBeforeARestartKeepsNoAlarmOpen` and `Reporter.AGatewayThatLacksTheNewestLimitsEndsNoneOfTheirAlarms`.
