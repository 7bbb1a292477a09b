# The Python package

A thin client with no compiled code: NumPy archives over HTTP, with all the care spent on failures.

- **Archives, not HDF5.** `.npz` needs only NumPy, and carries the step and the units beside the arrays. HDF5 is used
  where a file is wanted, and for yt, which then reads a cutout just as it reads an export. yt assumes that particles
  surround the origin, so the package gives it a domain.
- **Units are named, not attached.** Arrays with units attached surprise the libraries that they are passed to, and would
  make unyt a requirement. `answer.units` has names that unyt can parse, and `answer.quantity` attaches one on request.
- **Short pins, renewed.** The API has no call to take a pin back, and many long pins are refused. So a pin lasts 60 s and
  a thread renews it every 15: a notebook that is killed holds the pool's disks for a minute, and a movie of hundreds of
  steps does not use up the long pins.
- **Whole answers only.** Debian 12's requests does not check a streamed body against its `Content-Length`, so the
  package does. A file gets its name only once it is whole.
- **Hung or slow?** A server says nothing until it has gathered an answer, so a client cannot tell. It leaves a silent
  server after 15 s, and doubles that for each further attempt, so that a slow query still ends.
- **Patience is for pools that have answered.** If no address has ever worked, the URL or the certificate is probably
  wrong, and the error comes at once, not after two minutes of retries.
- **`latest` is checked again** in the client, although the pool promises that it never goes back. If it does, the client
  asks for the higher step by number; if the pool does not have that, it has begun a new run.
