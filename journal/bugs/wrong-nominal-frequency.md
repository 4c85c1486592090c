# A model's wrong nominal frequency gave false alarms

**Found by** a model testing as a power engineer.

**How it showed.** A 50 Hz grid's RAW file had the default of 60 in its header. At 49.7 Hz, an alarm said 59.7 Hz. The other way round, records had no frequencies.

**Cause.** Detectors added an angle's rate to the model's nominal frequency, and areas left out stations that read 10% over it.

**Fix.** A station's own nominal frequency also admits it. The detectors go by 50 or 60 Hz once all areas are within 2 Hz of that. Where any station signs, only `anchored` areas count.

**Considered.** Refusing such stations' frames. A site that gets right voltages from such a model would have gone dark.

**Test.** `tests/lab/estimates/test_nominal_frequency.py`.

**Cost.** None with a right model.

**The same elsewhere.** `output` and COMTRADE files named the model's nominal frequency. `output` now goes by the detectors' rule, and sends its clients the new configuration. A COMTRADE record has its station's own. `test_output_and_comtrade_name_the_stations_nominal_frequency_and_not_the_models` fails without that. I had listed the console too, but it shows no nominal frequency.
