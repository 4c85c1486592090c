# A seventh tab of the console didn't load

**Found by** a model using the console in a browser.

**How it showed.** Six tabs showed LIVE with no gateway and no incidents, and a seventh never loaded.

**Cause.** A browser has six connections to a server for all tabs, and each tab's stream held one.

**Fix.** A stream takes one of four Web Locks named after its gateway. A tab that gets none turns to the next gateway, and says why if none has room.

**Test.** `test_tabs_work_until_the_gateways_are_full_and_then_say_why_not`.
