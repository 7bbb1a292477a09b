"""A browser's exception is for one certificate, so an HTTPS URL should keep showing the same one."""

import contextlib
import ssl

from cryptography import x509

from support.program import wait_until


def certificate_at(port):
    def shown():
        with contextlib.suppress(OSError):
            return ssl.get_server_certificate(("127.0.0.1", port), timeout=5)

    return wait_until(shown, "a certificate")


def pool_with_one_url(start_pool):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 1, "--stay", "--listen", "0.0.0.0:0", "--servers", 4)
    pool.wait_for_step(1)
    return pool


def own_port(server):
    return int(server.command[-1].rpartition(":")[2])


def test_a_server_keeps_its_certificate_through_a_restart(start_pool):
    server = pool_with_one_url(start_pool).servers[0]
    before = certificate_at(own_port(server))
    server.kill()
    server.start()
    after = certificate_at(own_port(server))
    assert after == before


def test_the_servers_behind_one_url_show_one_certificate(start_pool):
    pool = pool_with_one_url(start_pool)
    shown = {certificate_at(own_port(server)) for server in pool.servers}
    assert len(shown) == 1


def test_a_damaged_certificate_is_replaced(start_pool):
    pool = pool_with_one_url(start_pool)
    server = pool.servers[0]
    before = certificate_at(own_port(server))
    server.kill()
    [kept] = pool.dir.glob("**/https.pem")
    kept.write_text(kept.read_text().replace("PRIVATE KEY-----\n", "PRIVATE KEY-----\nAAAA", 1))
    server.start()
    assert certificate_at(own_port(server)) != before


def test_the_shared_certificate_of_a_revoked_server_is_replaced(start_pool, driftwell):
    def name_at(server):
        shown = x509.load_pem_x509_certificate(certificate_at(own_port(server)).encode())
        return shown.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)[0].value

    pool = pool_with_one_url(start_pool)
    maker = name_at(pool.servers[0])
    driftwell("revoke", "server", maker, "--pool", pool.dir)
    others = [server for server in pool.servers if server.name != maker]
    wait_until(lambda: all(name_at(server) != maker for server in others), "another certificate")
    assert len({certificate_at(own_port(server)) for server in others}) == 1
