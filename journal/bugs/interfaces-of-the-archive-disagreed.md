# The archive's interfaces gave different values and doubts

Models that tested release 0.4 as its users found these. Each has a test in `tests/lab/stores/test_reads.py`.

| How it showed | Cause | Fix |
|---|---|---|
| HTTP and Python gave provisional frames as good. | Only the command read the tally, which is known after a stream's headers have gone. | Their `quality` says `provisional`. HTTP's trends and its formats `binary` and `c37118` still don't tell. |
| A trend had no rows for a silent station. | Series came from the frames. | They come from the span's models, wherever a frame was due. |
| `--units si` left buses in per unit. | Only channels were scaled. | Buses are too. A base voltage that changes within the span is refused. |
| 80 MW were given as 0. | Power took the station's first voltage at the bus, which was dead. | It takes another that is over 0.1 pu nearer to nominal. |
| `history` refused a bus's old and new numbers together. | One model had to have them all. | Each must be in some model of the span. |

**Cost.** A program that keeps only readings with an empty `quality` now leaves out a plain device's last seconds, or up to a minute of one that pushes.
