"""What `forward` passes on while its sources come and go."""

import re
import time

from asking import running
from harness import wait_for
from sttp_client import Subscriber


def test_a_stream_with_a_long_wait_opens_with_all_its_stations(lab):
    site, notice = running(lab), lab.folder / "stream.txt"
    site.meters[1].silent = True
    site.spawn("forward", "--protocol", "sttp", "--stations", "1,2", "--port", 0, "--wait-ms", 5000,
               output=notice)
    time.sleep(1)
    site.meters[1].silent = False
    port = int(wait_for(lambda: re.search(r":(\d+)\n", notice.read_text()), "the port")[1])
    assert {"STATION_1:FREQ", "STATION_2:FREQ"} <= set(Subscriber(port).tags.values())
