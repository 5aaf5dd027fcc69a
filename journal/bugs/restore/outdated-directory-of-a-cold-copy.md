# A cold copy made clients forget every running edge

**Found by** a model that tested the operator's procedures.

**Symptom.** The edges had been replaced since the copy. After it was put back, up to 6 of 16 clients reached no edge again.

**Cause.** Edges passed the copy's directory on before they had registered again, and only a stream corrects a client's list.

**Fix.** An edge withholds a directory that lacks its own entry, unless it has been removed or displaced.

**Test.** `ColdCopy.gives_clients_no_directory_without_their_edge`. It also passes without the fix, so a regression
test is still missing.
