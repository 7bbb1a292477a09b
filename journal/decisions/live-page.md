# The live page

Plain JavaScript on the public API; the pool sends grey pictures, and the browser smooths and colours them.

## Getting a picture

The page must show 200,000 particles in a demo and a billion in the real run, over the open internet, and cost the run
little. Sizes are for the stars of a merger of 3 million particles in 1212 × 1080 pixels.

| Way | Bytes a picture | Verdict |
|---|---|---|
| A sample of particles, drawn with WebGL | 24 a particle | Not built. A sample that a browser can take is one particle in thousands of the real run, so zooming shows nothing new. |
| The API's coloured PNG | as the grey one | One particle is one pixel, so sparse parts are speckle, and halo and stars share one palette. |
| The array of densities | 10.5 MB (8 a pixel) | Exact, and far too large to fetch every second. |
| **A grey PNG of the logarithm** | **162 kB at 70 kpc wide, 296 kB at 37 kpc** | Chosen. It needed one more parameter in the API, `palette=grey`. |

The browser turns the grey back into densities, and smooths them with an image pyramid in which each level keeps the
share n / (n + k) of its detail, n being the particles expected in a cell. Cores stay sharp, tails become smooth, and at
a billion particles it changes next to nothing. Decoding, smoothing and colouring took 120 to 155 ms in all (five tries,
headless Chromium, on a shared 32-core AMD EPYC virtual machine under heavy load). The halo is fetched apart, with a
sixteenth of the pixels, and laid behind the stars as a haze.

The page has one picture under way at a time, and rests at least as long as the last one took. A hidden tab asks for no
pictures.

**A wrong guess:** that the API's own framing, taken once, would do. A page opened as the galaxies passed each other
framed 20 kpc, and both soon left it. Now the oldest kept step has a say, and a camera that nobody has steered backs away
as the particles spread.

## A thousand servers

A row for each server is the clearest, and is used up to 24. For more, the first try was a row for each lab, with a tile
for each server: at 1920 × 1080, 34 of 40 labs fitted, in small type. Two columns of labs, with the curve as a thin line
under the tiles, fit all 1,000 at 1600 × 900. Servers in trouble are also named in words, so colour is never the only
sign. This was checked on a made-up status, not on a real pool of that size.

## Outliving its server

A page that dies with its server would fail just when it is most wanted. So the API allows calls from any origin, which
is safe because the token is no cookie, and the page falls back on the servers that the status lists. A server that says
the run waits may only be cut off itself, so the page then asks another, and it never shows an older step than before.

## No framework

Two line charts and a bar took 80 lines of SVG. A library would have had to be copied into the repository or fetched
during the build, since the page may fetch nothing from outside.
