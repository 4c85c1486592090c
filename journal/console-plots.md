# Plots and substations in the console

**The problem.** The console's charts showed one subject, for at most an hour, in 60 to 120 points, with no zoom or download. It showed nothing of switches or SCADA.

**Plots** ask `/trend` at every zoom, with at most 800 points. When the span has fewer timestamps than that, each interval is one frame, so a month and a single frame need no separate code. The view is wholly in the page's address.
A charting library was not tried: the ones that zoom by themselves do so on data that they already hold, and here every zoom is a new query.
Power flows can't be overlaid, since the stores keep no summaries of them.

**Substations** are drawn from their connections, as neither RAW nor the CGMES profiles that we read have a diagram. All bars lie at the top, and each node hangs from its nearest bar. A switch that closes a loop gets a column of its own and a wire back.
One rule thus draws single and double bars, a breaker and a half, and transfer bars, though the last two not in their textbook shapes.

Screenshots showed what the tests hadn't. On Svedala the labels overlapped. On generated substations a coupler's wire left the picture, and the wires of a breaker and a half ran through other symbols. In a month's plot the 31st overlapped the 1st, and the newest interval was cut in half.
