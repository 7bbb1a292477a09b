"""Speaks Raft to a voter's member of etcd, as another voter would."""

import contextlib
import http.client
import json

from support.consortium import ETCD_PORT, PEER_PORT
from support.hostile import etcd_greeting, tls_context
from support.program import wait_until


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, value):
    """One field of a Protocol Buffers message. etcd's own schemas are not at hand."""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def put(key, value):
    """An entry of Raft's log that writes a key, with no guard."""
    return field(4, field(100, field(1, 1)) + field(4, field(1, key.encode()) + field(2, value)))  # A header and a put.


def add_member(number, url):
    """An entry of Raft's log that adds a voter."""
    member = json.dumps({"id": number, "peerURLs": [url]}).encode()
    return field(1, 1) + field(4, field(3, number) + field(4, member))


def propose_to_etcd(labs, shown, claimed, voter, entries, sender=None):
    """Proposes the entries to the voter, with the certificate of the server `shown` and in the name of `claimed`.
    Raft is told that they come from the member of `sender`, or else of `claimed`."""
    connection = http.client.HTTPSConnection(labs.host(voter), ETCD_PORT, context=tls_context(labs, shown), timeout=10)
    with contextlib.closing(connection):
        connection.send(etcd_greeting(labs, claimed, voter))
        connection.request("GET", "/members")
        answer = connection.getresponse()
        ids = {member["peerURLs"][0]: member["id"] for member in json.load(answer)}
        callee, caller = (ids[f"unix://{labs.host(name)}:{PEER_PORT}"] for name in (voter, sender or claimed))
        proposal = field(1, 2) + field(2, callee) + field(3, caller) + b"".join(field(7, entry) for entry in entries)
        connection.request("GET", "/version")
        version = json.load(connection.getresponse())["etcdserver"]
        connection.request("POST", "/raft", proposal, {"X-Etcd-Cluster-ID": answer.headers["X-Etcd-Cluster-ID"],
                                                       "X-Server-Version": version, "X-Min-Cluster-Version": "3.0.0"})
        assert connection.getresponse().status == 204


def two_voters(labs):
    def voters():
        names = [server["name"] for server in labs.status().get("servers", []) if server["voter"]]
        return len(names) >= 3 and names[:2]
    return wait_until(voters, "a full etcd cluster")
