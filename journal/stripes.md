# Stripes

On [an ordinary network](an-ordinary-network.md), a healthy pool made two thirds of the steps that it made with large packets and BBR. A step sends a few hundred kB to each peer and then pauses.
Linux restarts a paused connection at ten packets, and Reno stops doubling its window at half of where it last lost one. At a loss of 0.01%, the worst of a step's 240 connections has a small window, and the step waits for that one.

## The options

| Option | Verdict |
|---|---|
| Keep windows through a pause (`slow_start_after_idle=0`) | It needs root, and won back a third of the loss |
| Keep them with small packets | Linux also halves a window that is in use but not filled |
| Ask for BBR | Most kernels have not loaded it, and then a server without root may not ask |
| UDP with our own congestion control, or QUIC | Not tried. It would save one more round trip, but labs have opened only a TCP port, so TCP would have to stay beside it |
| **Further TCP connections to the same port** | Built. [The guide](../docs/internals/network.md#stripes) describes it |
