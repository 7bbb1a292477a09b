# A run that was brought back got at most 1,000 kept steps, and no alert

**Found by.** Independent testers of the core and of the operator's tools.

**How it showed.** A run with 1,201 kept steps was replaced and brought back on nearly empty disks. It had 601, and kept only every second new one too. A finished run that lacked room was thinned in silence.

**Cause.** It shared a revocation's limit, which is there because a step without a hold may lose its commit. And the alert was raised only for the active run.

**Fix.** Servers keep the commits of up to 20,000 scheduled steps of a hidden run, and it gets back as many kept steps as fit. If that is not all, the alert is raised at once.

**Test.** `HoldRestorationTest.ARunComesBackWithThousandsOfKeptStepsOrWithAnAlert`.

**Cost.** A replaced run goes on taking the memory that its commits took. Steps that did not fit are not held again when room is freed later. They can be replayed.
