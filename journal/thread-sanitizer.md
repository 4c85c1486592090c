# The cluster tests under the thread sanitizer

At f4ba6f0 the program was built with `-DCMAKE_CXX_FLAGS=-fsanitize=thread`, and run with `TSAN_OPTIONS="log_path=FILE exitcode=0"` under `setarch -R`.

| Tests | Outcome |
|---|---|
| `tests/known/test_fixed_{access,feeds,models,archive,devices}.py`, which have relays, cells and HTTP | 47 passed |
| `tests/cluster/test_{gateway_guards,cells,http,devices,output,roster_changes,archive}.py`, most of them on two cores | 42 passed, 3 failed |

Two of the failures were sites of several cells that gave no estimate in 60 s, and one was the slow reader's stream, which was cut off. The sanitized program is several times slower, which is the likely cause. That was not confirmed.

There were 32 reports, all of one race: `ASN1_STRING_cmp` against `ASN1_STRING_set`, inside two handshakes at once. OpenSSL fills in a certificate's extensions once, and guards that with an atomic flag. Its library is not instrumented, so the sanitizer would not see that guard. This is taken for a false report, without a check on an instrumented OpenSSL. No report named the project's own data.

Not run under it: a drill of random faults, and any later commit.
