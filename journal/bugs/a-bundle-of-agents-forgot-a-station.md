# A bundle of agents forgot a station

**Found by** a model testing the operator's tools.

**How it showed.** A bundle was made for stations 1 and 2. A model dropped station 2, and `model rollback` brought it back. That agent then refused to start from the refreshed bundle.

**Cause.** A refresh takes a bundle's members from its certificates, and had deleted station 2's.

**Fix.** A refresh leaves such a certificate, as it does in a bundle of one station. It still removes the station's key.

**Test.** `test_a_bundle_of_agents_gets_back_a_station_that_one_model_lacked`, which fails without the fix.

**What the fix broke.** A model testing it removed station 2 and added another with that number, whose certificate and key then went into the old bundle. A certificate now stays only while its holder has one in force.

**What that broke.** A model testing the operator's tools rolled a `station remove` back. The shared bundle didn't get that station again, and its agent wouldn't start. The deleted certificate was all that named it as a member.

**Fix.** A certificate that `station remove` revoked stays too. It goes once the station appears in a model that was staged after that removal, as it may then be another. A bundle that had no member left keeps its last ones, as a bundle of one station does.

**Wrong guess.** That this takes a stored list of members. The changes already say which models came before the removal.

**Test.** `test_a_shared_bundle_gets_back_a_removed_station_but_no_other_with_its_number`, which fails without the fix. It takes over the first test's last check, that the certificate was gone after a removal, and checks what that stood for: it adds another station 2, whose certificate must stay out.

**Cost.** A refresh parses each certificate of an agents' bundle. A revoked one stays there, without the station's key.
