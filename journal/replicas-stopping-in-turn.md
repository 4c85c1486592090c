# Three replicas that stop in quick turn

A change to the order of solves moved the seeded simulation's timing, and `History.OutlivesAnUnheardThirdVoterThoughTheOtherTwoStop` then lost a published estimate with no mark on history.

Two replicas had just restarted, and sat out. The other three decided the estimate. Its author lost power before saving it, and was back and registered half a second later, when the other two lost power before their turn to step in.
A span was marked unknown only by a replica that started together with most others. Here each found three that were already running.

| Option | Verdict |
|---|---|
| Step in as soon as the author's link drops | It only narrows the window. Not built. |
| Ask the gateways at every start | The loss is still silent if they stop too. Not built. |
| At a start, also count the peers whose previous lives ended within 3 s of ours, which their floors tell | Chosen. With two such peers it marks the span and asks the gateways, as after a start together. |

A replica that comes back with an empty disk doesn't know when its previous life ended, and one that stays away for over 15 s can no longer read its peers' floors. Either leaves the mark to the other two.
