"""Open bugs that lose frames, or hide their loss."""

import time

from lab import next_second, promise, soon
from shelves import saved_span


def test_a_device_with_one_path_loses_no_frame_to_a_concentrator_that_is_stuck_in_the_kernel(lab):
    site = lab.wired(paths=1)
    site.meters[1].clients_max = 1
    saved_span(site.begin())
    start, names = next_second(), site.role("concentrator")
    tracer = lab.delay_calls("/^epoll_p?wait", 100, map(site.running.get, names), "-o/dev/null")
    time.sleep(3)
    for process in *map(site.running.get, names), tracer:
        process.kill()
    for name in names:
        site.running[name].wait()
    site.start(*names)
    until = saved_span(site)[0]
    sent = sum(start <= number / site.rate < until for number in site.meters[1].delivered)
    never_sent = (until - start) * site.rate - sent
    promise(soon(lambda: site.lacking(1, start, until) <= never_sent, 3),
            f"{site.lacking(1, start, until) - never_sent} frames that it sent are lost")
