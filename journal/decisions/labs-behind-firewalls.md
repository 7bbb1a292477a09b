# Labs that allow only outgoing connections

## The problem

With three open servers and three such labs, half of the closed labs' servers were sometimes left out for "links that stall". A closed lab can call an open one, and that link then serves both ways. But two closed labs can never have a link.
The overlay found a detour only after a message had waited 300 ms, and forgot it after 10 s. It also listed the link as broken, which became evidence against both labs whenever a step was late for any reason.

## The decision

A link on which nothing has ever been heard counts as closed. Its server looks for a detour through another lab at once, renews it at half of its life, and does not report the link while the detour works.
In a large pool, packets for the gateway's whole group take that detour. The direct link is still probed every second, and takes over if it opens.

We did not add a flag for such servers. Its owner would have to know of it, and the rule also covers a firewall between just two labs. A link that once worked and then fails is reported as before.

In `Overlay.LabsThatCannotCallEachOtherKeepDetoursAndReportNoFault`, with eight of ten labs closed, every packet arrives at once in at most three legs. Before, thousands of its checks failed.
On real processes behind address translation no server was left out, but the fault had not shown in every such run before either.

## What is left

`doctor` cannot tell whether a server can be called from outside. Files of scheduled snapshots are served only by the servers that hold them, so those in closed labs are out of researchers' reach. The cost to the open labs' uplinks has not been measured.
