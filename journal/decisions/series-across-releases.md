# A series across releases

## The problem

A release may define a query differently. A series that was under way in an upgrade got its early rows from one release and its later ones from another, and [jumped by 4%](../bugs/closed/series-joined-two-releases.md).
The changelog's list of the series to order again was incomplete. No stored row may be lost in silence, and an accepted series must become whole.

## The options

These were judged by reading, and were not measured.

| Option | Verdict |
|---|---|
| A version for each query, in the rows' checksums | It recomputes the least. But a change to potentials or groups reaches most queries through their selections, so the table would be wrong as the changelog was. And an upgrade would void whole series at once, also those that cannot be computed again |
| The release in the definition, and so in the ID | No row is lost, but the same request gives another series, and one that is under way can only fail |
| A new order at the upgrade | It needs no new state, but its owner's deletion names the old order, and would no longer end it |
| The release in the series' state, with rows replaced only once their successors exist | Chosen |

## The design

Rows count only in their *generation*, which is the order together with the release. A whole series of an earlier release stays as it is, and its description has a note.
It is *superseded* if it lacks rows, or if its owner orders it again. It then answers as one that is not whole, and `partial=true` gives the old rows.

The computing server writes a draft with a row for each step that is committed by then, since the old rows can be about no other. Only then does it publish the new generation.
If the new release refuses the query, or the steps cannot be replayed, the series fails and keeps its old rows. The release's number comes from the build, so nobody has to remember to raise it.

## What it costs

A series whose query has not changed is computed again too. The draft has one copy, so another server that takes over begins it anew.
If the computing server dies just after it has published the new generation, the old rows are gone and the new ones are computed once more.
