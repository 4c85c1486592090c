# A new site obeyed an earlier site's changes

**Found by** a model writing tests of known issues.

**How it showed.** A site that was made anew over old data folders had the old site's switch in force, and took no change of its own.

**Cause.** A node checked the signature of a change from a peer, but not of one from its own disk. Peers then dropped each other for passing on forgeries.

**Fix.** A change on the disk that the bundle lacks must be signed under one of the site's authorities. Others are passed over, and left where they are.

**Tests.** `test_a_new_site_does_not_obey_the_changes_in_an_earlier_sites_data`.

**Cost.** Two signature checks at a node's start for each change that its bundle lacks.
