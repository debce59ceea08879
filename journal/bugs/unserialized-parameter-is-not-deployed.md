# A deployment ignored a parameter's unserialized field

**Found by** an independent model tester of [the `f32` check](non-finite-parameter.md), as a lead.

**Symptom.** `deploy --job` with another value of a field with `#[serde(skip_serializing)]` reported success, and results kept the former value. A restart with that file was accepted too.
Unsetting an overflowed `f32` that 0.2.0 had stored has the same cause.

**Cause.** Only the job's identity decided whether the job had changed, and that holds each parameter as it serializes.

**Fix.** A deployment whose parameters differ from the active job file's is a new job version. A restart with `--job` also compares the values that are absent or null after serialization.
Identities are unchanged, so stored clusters open.

**Cost.** A deployment that only spells out a default is a change of the job. A restart does not notice a value that a custom serializer replaces with a constant; it runs the stored job file.

**Tests:** `deployment_changes_a_field_that_is_not_serialized` and `restart_refuses_another_value_of_a_field_that_is_not_serialized`.

An independent model tester of this fix saw a restart refuse an alias or an explicit default. It now refuses only a field to which both files give different values
(`equivalent_parameters_have_no_unidentified_difference`). Fields within arrays are not compared (`reordered_set_has_no_unidentified_difference`). With any other such edit, it runs the stored job file.
