//! Decoding within a limit on the depth of the stack.

use std::convert::Infallible;

use postcard::de_flavors::{Flavor, Slice};
use postcard::{Deserializer, UnexpectedEnd};
use serde::de::DeserializeOwned;

/// Decodes a value that fills all of the untrusted `bytes`. Returns `None` if they hold none, or if a
/// recursive `T` takes more than `max_stack_bytes` to decode.
pub fn decode_within_stack<T: DeserializeOwned>(bytes: &[u8], max_stack_bytes: usize) -> Option<T> {
    let mut deserializer = Deserializer::from_flavor(StackLimitedInput {
        input: Slice::new(bytes),
        stack_base: get_stack_address(),
        max_stack_bytes,
    });
    let value = T::deserialize(&mut deserializer).ok()?;
    deserializer.finalize().ok()?.is_empty().then_some(value)
}

#[inline(never)]
fn get_stack_address() -> usize {
    let marker = 0_u8;
    std::ptr::from_ref(std::hint::black_box(&marker)).addr()
}

/// An input that ends once the stack is too deep. postcard has no limit on nesting, but each level of
/// a recursive type reads a tag or a length.
struct StackLimitedInput<'de> {
    input: Slice<'de>,
    stack_base: usize,
    max_stack_bytes: usize,
}

impl<'de> Flavor<'de> for StackLimitedInput<'de> {
    type Remainder = &'de [u8];
    type PopError = UnexpectedEnd;
    type FinalizeError = Infallible;

    fn pop(&mut self) -> Result<u8, UnexpectedEnd> {
        if get_stack_address().abs_diff(self.stack_base) > self.max_stack_bytes {
            self.input = Slice::new(&[]);
        }
        self.input.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    fn try_take_n(&mut self, byte_count: usize) -> Result<&'de [u8], UnexpectedEnd> {
        self.input.try_take_n(byte_count)
    }

    fn finalize(self) -> Result<&'de [u8], Infallible> {
        self.input.finalize()
    }
}
