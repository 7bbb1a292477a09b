# A late release that names no pin ends a newer one

**Found by.** An independent review of the promises (a model).

**How it shows.** A proxy holds a `DELETE …/pin` without `?pin=NUMBER`, and delivers it after its client has pinned the step again. The new pin ends. The step stays
owed for that pin's time, so a query waits for a replay and gets no 410.

**Why it stays.** The late request has the same bytes as a new one, which must end the pin. [An earlier attempt](../closed/release-held-up-by-the-network.md) failed on that.
The command line and the Python package always name the pin.

No fix is possible within the promises. P331 has a release without a number end the pin, so a server can neither refuse nor ignore one, and HTTP gives a request no date of sending.

**Series have the same fault.** A late `DELETE` without `order=` ends a later order of that series, whose rows must then be ordered and computed again. An order, a deletion, an order and a deletion are the same four requests whether the last is late or new.
Requiring `order=` for a series that was once deleted would break every client of the documented route that deletes twice, as the attempt for pins did. The command line and the Python package always name the order.

**The tests.** `tests/known_issues/test_late_release_without_a_number.py`.
