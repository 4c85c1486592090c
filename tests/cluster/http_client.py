"""Calls a gateway's HTTP interface, for tests."""

from __future__ import annotations

import json
import ssl
import tomllib
import urllib.error
import urllib.parse
import urllib.request
from typing import Any, Callable

from harness import PATIENCE_S, Cluster, wait_for, write_rows


def start_real_site(make_cluster: Callable[..., Cluster], *init_options: object) -> Cluster:
    """A site that is not for trials, on five loopback addresses: its HTTP ports need TLS and credentials."""
    spare = make_cluster().folder  # Only for its free ports.
    first_port = tomllib.loads((spare / "meridian.toml").read_text())["node"][0]["link_port"]
    machines = [{"name": f"m{n}", "host": f"127.0.8.{n}", "first_port": first_port} for n in range(1, 6)]
    write_rows(spare / "machines.csv", machines)
    cluster = make_cluster("--machines", spare / "machines.csv", *init_options)
    for machine in machines:
        cluster.spawn("up", "--machine", machine["name"])
    cluster.wait_up()
    cluster.simulate()
    cluster.wait_ready()
    return cluster


def operator_token(cluster: Cluster) -> str:
    return cluster.run("user add", "tester", "--role", "operator", "--token").stdout.split()[-1]


def operator_api(cluster: Cluster) -> Api:
    return Api(cluster, token=operator_token(cluster))


class Api:
    def __init__(
        self, cluster: Cluster, gateway: str = "gateway-1", token: str = "", holder: str = ""
    ) -> None:
        self.address = cluster.node(gateway)["metrics"].removesuffix("metrics")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        tls = ssl.create_default_context(cafile=cluster.folder / "credentials" / "authority.crt")
        if holder:
            tls.load_cert_chain(cluster.folder / "credentials" / f"{holder}.pem")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        self._opener = urllib.request.build_opener(*handlers)

    def open(
        self,
        path: str,
        body: bytes | None = None,
        headers: Any = (),
        method: str | None = None,
        **query: object,
    ) -> Any:
        """The response, whatever its status. A path without a leading slash is under /api/v1."""
        url = self.address + (path[1:] if path.startswith("/") else f"api/v1/{path}")
        url += "?" + urllib.parse.urlencode(query) if query else ""
        request = urllib.request.Request(url, body, self._headers | dict(headers), method=method)
        try:
            return self._opener.open(request, timeout=PATIENCE_S)
        except urllib.error.HTTPError as refusal:
            return refusal

    def get(self, path: str, **query: Any) -> Any:
        with self.open(path, **query) as response:
            assert response.status == 200, response.read()
            return json.load(response)

    def change(self, **fields: object) -> Any:
        return self.open("changes", json.dumps(fields).encode(), {"Content-Type": "application/json"})

    def whole_estimate(self, **query: Any) -> Any:
        """The next one in which every bus has a value, and signed readings have begun to anchor."""

        def is_whole(record: Any) -> bool:
            reasons = [one["reason"] for one in record.get("measurements", [])]
            return record.get("counts", {}).get("unobservable") == 0 and "not seen to move" not in reasons

        with self.open("live", **query) as stream:

            def read() -> Any:
                records = [json.loads(stream.readline()) for _ in range(10)]
                return next(filter(is_whole, records), None)

            return wait_for(read, "an estimate of the whole grid")
