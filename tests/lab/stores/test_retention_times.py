"""What `meridian retention` does to the times that it isn't given."""


def test_a_retention_time_of_zero_stops_the_deletion_of_estimates_too(lab):
    site = lab.wired().begin()
    site.run("retention", 3600, "--estimates", 600)
    assert site.run("retention", 7200).stdout.count(" for ") == 3
    told = site.run("retention", 0).stdout
    assert told.count(" for ") == told.count(" for ever"), told
    assert "estimates for ever" in site.run("retention", 20).stdout
