# Building beside SciPy

An astronomer ran `make`, and it removed SciPy and galpy. The first release needed Boost 1.81 for Boost.URL. Debian 12's
`python3-scipy` depends, through Pythran, on the headers of Boost 1.74, the two sets of headers conflict, and the installer
answered yes to apt's question.

The installer now passes `--no-remove`, and the code builds with either version. libcurl reads the URLs that users give,
forty lines of our own read a request's path and query, and Abseil's flat hash set replaces Boost's. We did not drop Boost
altogether, because Asio and Beast carry the event loop and the HTTP server.

| The machine has | `make` installs | `make test` |
|---|---|---|
| No Boost | `libboost-dev`, which is 1.74 | Also installs SciPy and galpy |
| SciPy | No Boost | Also installs galpy |
| Boost 1.81, as the first release left it | No Boost | Goes on without SciPy and galpy, and skips the tests that compare with them |

The first release's own `make` still replaces 1.74 by 1.81, and removes SciPy. A build folder must survive that. Debian's packages
keep their files' old dates, so Ninja would not see that the headers had changed, and could link objects of both versions together.
Boost's version is therefore on the compiler's command line.
