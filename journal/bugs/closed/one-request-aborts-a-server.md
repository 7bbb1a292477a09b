# One HTTP request aborted any server

**Found by.** An independent review of 951aeee.

**How it showed.** A chunked `GET /` without any credential, whose trailer had a field of 70,000 bytes, ended the server's process.

**The cause.** Beast's own reading functions run the parser inside Asio's handlers, where nothing caught what it threw. Its limit on a header holds
only for each piece that arrives, and not at all for a trailer.

**The fix.** The connection reads by itself, and runs the parser in the same guarded step as all its other work. It counts the bytes and lines of the whole header.
A body without a `Content-Length` gets a 411, because every limit on a body is applied before it is read. An error that escapes all the same cuts the
connections, and the server goes on.

**The tests.** `Http.RefusesABodyOfUnknownLengthAndSurvivesItsTrailer`, `Http.LimitsAHeaderThatComesInPieces`, and `Http.SurvivesGarbledRequestsInPieces`,
which sends 2,000 garbled conversations in random pieces.

**The cost.** Chunked request bodies are refused. None of our clients sends them.
