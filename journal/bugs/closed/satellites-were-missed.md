# `bound` lost a living satellite, and `centres` omitted galaxies

A review of eb82e7a found three wrong answers. None came with a warning.

| Symptom | Cause | Fix |
|---|---|---|
| `bound` gave 0 for a dwarf with 6,500 bound particles, near each apocentre. | It took its frame from the deepest potential, and unbound debris piles up at an apocentre. | It also unbinds about the peaks of density. |
| `centres` omitted a subhalo of 22,883 particles, and listed a thinner nucleus in place of a denser one. | A peak had to dominate 4% of one sample, and only `count` peaks were measured. | Peaks are judged by contrast in a census of all particles, and are ranked after they have been measured. |
| `bound sample=0.1` gave 0 for an isolated galaxy. | The sample kept its speeds, but had a tenth of the gravity. | `sample` thins only the listed IDs. |

[Finding satellites](../../decisions/finding-satellites.md) has the method and its trials. `tests/cluster/test_satellites.py` covers all three.
