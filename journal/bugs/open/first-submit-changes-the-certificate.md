# The first `submit` can replace a server's certificate, so that an open page finds no server

**Found by.** An independent tester of the clients (a model), at a412eb5d.

**How it shows.** A lab was invited without `--hosts`, and a viewer accepted its certificate in Chromium. After the first `submit`, the page's next connection failed, and it said that no server answers. Reload it, and accept the new certificate.

**The likely cause,** by reading. `submit` certifies the host, and the server then makes a new certificate.

**What was tried.** No fix. The certificate must change, since other clients need it to name the host, and a browser's exception holds for one certificate. A page cannot tell a refused certificate from a dead server, so over `https` its notice now advises a reload. An invitation with `--hosts` avoids the change. No test shows it yet.
