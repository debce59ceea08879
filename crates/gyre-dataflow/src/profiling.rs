//! Lets a benchmark attribute processor time and memory to operators.

use std::sync::OnceLock;

/// Calls its second argument, which runs the operator that the first one names.
pub type OperatorHook = fn(&str, &mut dyn FnMut());

static HOOK: OnceLock<OperatorHook> = OnceLock::new();

/// Makes all workers of the process call their operators through `hook`. The first call wins.
pub fn set_operator_hook(hook: OperatorHook) {
    _ = HOOK.set(hook);
}

#[inline]
pub(crate) fn observe_call(operator_name: &str, mut call: impl FnMut()) {
    match HOOK.get() {
        Some(hook) => hook(operator_name, &mut call),
        None => call(),
    }
}
