# What no reader of C37.118 can save or tell

These stay open. Each is two cases that give a reader the same bytes at the same times, or frames that reach nobody.

| Bug | Why no fix is possible | What is reported |
|---|---|---|
| A one-path device and a dead concentrator | The device writes to one socket, whose owner is gone. The standard has no command that asks for a past frame, and a second socket is what `paths` = 2 is. A shorter wait for the stand-in shrinks the gap and can't close it. | `completeness` counts the frames as due and not present. |
| An agent that is down, or loses power | The same socket. A service manager could keep it through a crash, but not through a reboot; that wasn't tried. Syncing each frame would shrink the last second to one frame, at 60 syncs a second on flash. | The same |
| An unannounced change of scale, live | A pushed frame of 0.5 times the scale and twice the counts is, byte for byte, one of a doubled value under the old scale. Holding on every jump would hide each real fault for a minute. | The estimator's tests, then conflicts in the archive and a line in the log |
| A clock that is slightly behind | A frame that is stamped 0.1 s early and sent at once equals one that is stamped rightly and takes 0.1 s. The standard allows a device itself seven frames of latency. Only the values differ, and only off the nominal frequency or in an event. | `late` in `completeness`; `steadily late` past the site's wait and 0.15 s |
| A spool from a machine that never heard the time, and rebooted | A right device on a machine 1 s slow, and a device 1 s fast on a right machine, leave the same spool. Either clock can be put right during the reboot. Believing the device would export the second case as good. | The frames are kept, and marked. |
| A cluster that starts with its clocks ahead | It sees what a right cluster sees if its stations share one bad clock, as those of one PDC can. No step tells which side moved. Waiting for ever would fill spools, and lose plain devices' frames. | The same |

An agent of release 0.1 is the second row: that program can't be made to hand over its socket.

For the last two rows a choice remains, to mark or to wait. Waiting only moves the limit, and ends in a loss when a spool fills, where a mark keeps the frames.
What could be narrowed has been: a time that is heard at any moment of a boot [now counts](told-time-forgotten.md).

Each report was checked on the real programs:

| Fault | What was seen |
|---|---|
| One path, 60 frames/s, its concentrator killed | 17 frames lost. `completeness`: 223 of 240 present, longest gap 0.283 s. |
| An agent killed for 1 s, 10 frames/s | 11 lost. `completeness`: 39 of 50, longest gap 1.1 s. 11 estimates name the station. |
| A pushed scale changed by 10% with no sign | 100 of 100 estimates exclude the channel, as its neighbours contradict it. All 100 frames then become conflicts, and the log says why. |
| A clock 0.1 s behind, at 60.25 Hz | `completeness`: 30 of 30 late, median delay 106 ms. First versions call it missing, and corrections exclude it. The export has no remark. |
| All nodes started 300 s ahead | No estimates flow, and `doctor` says that the estimators wait for the stations to bear out their time. After 75 s, 700 of 700 frames of an agent and of a plain device were kept, and marked. |

Two more are open, though a fix is possible.

- **A concentrator's secret keeps a MAC frame out.** All concentrators check one tag, so whoever has their secret can make rivals that none can sift, and any cap on rivals can be filled. The fix is a tag for each concentrator, and so a new proof in every station.
  It wasn't built, as it would take nothing from that attacker. The attack also takes the station's own certificate, which alone keeps frames out of the estimate: a second, idle agent with that certificate
  displaced the first in 37 of 100 estimates. Those named the station as missing, and the archive got every frame. Ed25519 has no cap to fill.
