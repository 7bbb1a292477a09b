# Large messages were sent several times

**How it showed.** In a working day on 80 machines, a record of 105 MB was sent three to six times to one slow server, during a gap of 32 s.
In the first four steps of that run, the mean server sent 226 MB, of which 105 were its own messages, 69 were forwarded, and the rest were repeats.

**The cause.** A message counts as lost once a check that follows it arrives first. That holds only if both take the same route. A server that is busy with a large message
answers probes late, so its peer finds a detour, and the check overtakes the message. The second copy then waits at the forwarder, the direct link answers again,
and the next check overtakes that copy. The same happened when a direct link opened while a forwarder had the message.

**The fix.** Each message, request and response remembers its first hop. If it was forwarded, or a check has gone another way, it gets a second for every 2 MB, up to 30 s.
The wait ends if that first link is silent for 2 s, or its other end is gone. Messages of under 300 kB are repeated as soon as before.
In a later run on 80 machines, the first four steps sent 163 MB, of which about 8 were repeats or overhead.

**The test** is `OvertakenMessageTest` in `src/net/channel_test.cpp`.
