"""How the Python library looks up host names."""

import ctypes
import socket
import time

from lab import promise
from meridian.names import Lookup

HOST_NOT_FOUND = 1


class OldGlibc(dict):
    """Before 2.34, only libresolv can ask a name server, and under another name. This one gets denials."""

    def __init__(self, library):
        self["__h_errno_location"] = lambda: [HOST_NOT_FOUND]
        if "resolv" in str(library):
            self["__res_search"] = lambda *question: -1

    def __missing__(self, name):
        raise AttributeError(name)


def test_python_forgets_a_deleted_host_name_with_an_old_glibc(monkeypatch):
    def deny(host):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr(ctypes, "CDLL", OldGlibc)
    monkeypatch.setattr(socket, "gethostbyname", lambda host: "127.0.0.1")
    assert Lookup("deleted.test").wait(30) == "127.0.0.1"
    monkeypatch.setattr(socket, "gethostbyname", deny)
    for _ in range(10):
        time.sleep(0.1)
        try:
            address = Lookup("deleted.test").wait(30)
        except OSError:
            return
    promise(False, f"it still gives {address}")
