# Four inexact descriptions in the manual

**Found by** an independent tester (a model). The program is unchanged, so there are no new tests.

| Page | Correction |
| --- | --- |
| operations.md | `status --site` exits with 1 if all edges of that site drain, since it judges what it shows. |
| definitions.md | `check` also enforces the view error's guard with a `head_motion_file`. Skipping it would loosen the guards. |
| scenarios.md | The generator reads 200,000 km of routes, not 20,000 km. |
| deployment.md, the packaged cluster.toml | Several machines need an `admin_address` each. Its default stays local, since it is plain HTTP. |
