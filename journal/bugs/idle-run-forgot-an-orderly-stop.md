# A run with no stations marked a complete history as unknown

A tester stopped a site by SIGTERM, ran it while no station sent, and stopped and started it again.

The idle start removed the file `stopped`, but never settled, and so had no horizon for a new one. The third start took the first for killed. The file is now removed only on settling, as a start casts no vote before then. There is no cost.

`test_a_run_with_no_stations_leaves_no_doubt_in_the_history` shows it.
