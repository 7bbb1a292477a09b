# Through a web proxy, Python checked the certificate against the proxy's host

**The cause.** In a tunnel, urllib3's `host` and `port` are the proxy's. So a sound server with a name was refused if the proxy had an address, and the `host` lines of `pool.pem.revoked` never matched.

**The fix.** Both checks use the host and the port at the tunnel's far end. `tests/python/test_proxy.py` has sound, revoked and hostless certificates behind both spellings of a proxy.
