# Fixes that are written, but not fully checked (open)

These bugs are still in the product. Their fixes are patches in `experiments/unchecked-fixes`, with their tests and a journal file for each bug that gives its cause. There was no time to run the existing process tests on them.

| Patch | Found by | Bugs |
|---|---|---|
| `history.patch` | A model testing the core | Three ways in which `history` lacks estimates and exits with 0, and one in which it doubts a complete span |
| `devices.patch` | Models testing the connectors, the operator's tools and a fix | `roster remove` during a brief outage, failover after hang-ups, and the byte of openPDC's time quality |
| `alarms.patch` | They were known issues. | A trip beside a silent station, a late island, the console's coupler and a held-back alarm |
| `known.patch` | | No fix, but expected failures for more of the open bugs |

The first fix of the time quality read the wrong byte of QF. Its tests passed, as their mock publisher made the same mistake. A tester found that in the publisher's source.
