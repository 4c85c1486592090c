# A staged model dealt all stations anew

**Found by** a model testing the operator's tools.

**How it showed.** With an empty `concentrators` column, stations got lists that their agents' bundles didn't name.

**Cause.** The lists were drawn as at `init`.

**Fix.** A station that the site has keeps its list.

**Tests.** `test_a_model_that_names_no_concentrators_keeps_its_stations_on_theirs`.

**Cost.** None.
