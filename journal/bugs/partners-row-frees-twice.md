# A slip in partners.csv aborted `forward` and `status`

Found by a model testing with real files. A row with buses and a bad `rate` or `wait_ms` ended in a double free.

A model reviewing the code traced it to GCC 12. If an inner aggregate has bare braces, a member with a destructor and a constant member, and a later initialiser of the outer one throws, that member is destroyed twice.

The row's fields are now assigned one by one. Nine other initialisers have the same nesting, and lacked only the constant or the throw. They now name their inner types. No compiler warning finds the pattern, so a new one could still come in. The fix costs nothing.

`test_a_bad_cell_after_a_partners_buses_crashes_nothing` fails without the fix.
