# An alert about etcd outlasted the upgrade

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The status still said that an etcd cluster had not formed, 4,000 steps after the upgrade.

**Cause.** Only release 0.5 withdrew that alert.

**Fix.** Reading a stored configuration drops it.

**Test.** `TheAlertAboutEtcdGoes` in `src/cluster/catalog/upgrade_test.cpp`.

**Cost.** None.
