# A planned order, or one by name, passed to another line

**Found by** a model testing the operator's tools. Release 0.4 has both faults.

| How it showed | Cause | Fix |
|---|---|---|
| An outage was entered ahead, and a model then exchanged two buses' numbers. Another line opened. | An activation checked only the orders in force at its own time, and an order only the first waiting model. | Each checks all that come after it. |
| A RAW export exchanged two circuits' ids, or dropped one. The order or report for L1 opened L2. | A RAW branch's id is made of its numbers, and only switches were followed by name. | `reidentified` follows branches and taps too, by name, or by impedance if they have none. Reports follow, and a model that would move an order is refused. |

If an impedance stays with its id while only the name moves, the name is taken to have been corrected.

**Tests.** `test_a_planned_order_passes_to_no_other_line_in_a_planned_model` and `test_a_position_stays_with_its_line_when_two_circuits_exchange_ids`. Taps have none.

**Cost.** An activation compares the two models once for each planned order.
