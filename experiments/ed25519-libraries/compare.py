#!/usr/bin/python3
"""Times Ed25519 verification in each library that is named: compare.py sodium=FILE.so decaf=FILE.so ..."""

import os
import sys
import timeit
from ctypes import CDLL, byref, c_int, c_size_t, c_void_p, create_string_buffer
from typing import Any, Callable

SIZE = c_size_t(200)
Check = Callable[[], bool]


def checker(kind: str, lib: CDLL, key: Any, text: bytes, sig: Any) -> Check:
    if kind == "sodium":
        return lambda: bool(lib.crypto_sign_verify_detached(sig, text, SIZE, key) == 0)
    if kind == "boringssl":
        return lambda: bool(lib.ED25519_verify(text, SIZE, sig, key))
    if kind == "nettle":
        return lambda: bool(lib.nettle_ed25519_sha512_verify(key, SIZE, text, sig))
    if kind == "decaf":
        no_context = c_void_p.in_dll(lib, "DECAF_ED25519_NO_CONTEXT")
        return lambda: bool(lib.decaf_ed25519_verify(sig, key, text, SIZE, 0, no_context, 0) == -1)
    held, good = create_string_buffer(2048), c_int()
    lib.wc_ed25519_init(held)
    lib.wc_ed25519_import_public(key, 32, held)
    return lambda: bool(lib.wc_ed25519_verify_msg(sig, 64, text, 200, byref(good), held) == 0 and good.value)


def main() -> None:
    sodium = CDLL("libsodium.so")
    sodium.sodium_init()
    samples = []
    for _ in range(64):
        key, secret, sig = (create_string_buffer(size) for size in (32, 64, 64))
        text = os.urandom(SIZE.value)
        sodium.crypto_sign_keypair(key, secret)
        sodium.crypto_sign_detached(sig, None, text, SIZE, secret)
        samples.append((key, text, sig))
    for kind, file in (word.split("=") for word in sys.argv[1:]):
        checks = [checker(kind, CDLL(file, os.RTLD_DEEPBIND), *sample) for sample in samples]
        assert all(check() for check in checks)
        seconds = min(timeit.repeat(lambda: [check() for check in checks], number=1, repeat=300))
        print(f"{file}: {1e6 * seconds / len(checks):.0f} us")


if __name__ == "__main__":
    main()
