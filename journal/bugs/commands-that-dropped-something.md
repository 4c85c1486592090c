# Commands dropped something without a word

A model testing the operator's tools found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore on the old machines, every change and `backup` failed with "it gave a forged change". | Our epochs made nodes pass on the lost site's revocations from their bundles. One was signed under an authority that only the lost site had. | A node drops those that it can't check. Such a revocation is therefore not honoured. | `test_a_restore_on_the_old_machines_works_after_a_new_authority` |
| Replacing a SCADA or operator token made it a viewer's. | The role's default was taken. | A replaced token keeps its role. | `test_a_replaced_token_keeps_its_role` |
| `station add` with a feeder left a limit behind, or was refused. | Only the tables' reader shared limits with feeders. | Edits do so too. | `test_a_station_with_a_new_feeder_can_be_added_at_a_bus_with_limits` |
| `roster remove` of a concentrator that was down abandoned its waiting frames. | No answer was taken for "nothing waits". | It says what is at stake and waits 15 s. **That saves only a restarting one's frames.** A refusal would break scripts that remove dead machines. | `test_removing_a_concentrator_that_is_restarting_loses_no_waiting_frame` |
| After a restore, `key rotate` in the surviving first folder used a lost key's number again. All 1,740 waiting frames were then acknowledged and archived as forged. | A restore was known by a file, which only the restored folder has. | Every folder reads it from the epoch. | `test_the_surviving_folder_knows_of_the_restore` |
| `credential retire` revoked the only certificate of a node that was down. | No answer was taken for "it uses the new one". | Such a node keeps it, as a silent station does, and the command exits with 1. Each node is asked at its own turn, since a model testing the fix stopped one meanwhile. | `test_a_node_that_is_down_keeps_its_old_certificate` |

The same tester found that a lost `credential retire` shuts users out after a restore. We left that, since a retired certificate may have leaked, and the manual now says so.
Running subscribers also stay dark after a restore that changes the gateways' certificates or addresses. That isn't fixed; the manual says to restart them.
