# A bundle of agents forgot a station

**Found by** a model testing the operator's tools.

**How it showed.** A bundle was made for stations 1 and 2. A model dropped station 2, and `model rollback` brought it back. That agent then refused to start from the refreshed bundle.

**Cause.** A refresh takes a bundle's members from its certificates, and had deleted station 2's.

**Fix.** A refresh leaves such a certificate, as it does in a bundle of one station. It still removes the station's key.

**Test.** `test_a_bundle_of_agents_gets_back_a_station_that_one_model_lacked`, which fails without the fix.

**What the fix broke.** A model testing it removed station 2 and added another with that number, whose certificate and key then went into the old bundle. A certificate now stays only while its holder has one in force. The same test shows it.

**What is left.** A model testing the operator's tools rolled a `station remove` back, and the shared bundle didn't get that station again. A refresh can't tell it from another with its number, and giving one's key to the other's machine is worse. We tried keeping the revoked certificate until a model that was staged later had the number. A model testing that added the station again with the same rows, which gave the old hash, and its new key went into the old bundle. So that was undone.
The rollback now says to make such a bundle again. `test_a_shared_bundle_gets_back_a_station_whose_removal_is_rolled_back` shows it.
