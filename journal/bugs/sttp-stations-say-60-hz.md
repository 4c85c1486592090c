# COMTRADE gave an STTP station of a 50 Hz grid 60 Hz

**Who found it.** A model that was changing the STTP reader, by reading.

**Cause.** STTP states no nominal frequency, and a concentrator's model has only stations. So the configuration that it makes always says 60 Hz. That showed once COMTRADE went by the station's configuration.

**Fix.** A record names the model's frequency if its first frame is within 5 Hz of that.

**What was left.** The configuration itself said 60 Hz until [a later fix](sttp-configuration-says-60-hz.md).

**Test.** `test_comtrade_gives_an_sttp_station_of_a_50_hz_grid_that_frequency`.
