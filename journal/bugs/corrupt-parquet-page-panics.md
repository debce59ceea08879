# A corrupt Parquet page ended a load with a panic

**Found by** [the fuzzer](../fuzzing.md), after about 100,000 inputs.

**Cause.** The library asserts that a plain text value is followed by the four bytes of the next length. The command exited with a panic that named no file.

**Fix.** The reader turns a panic of the library into an error that names the file. **Test:** `text_that_takes_the_length_of_the_next_value_is_refused`.

## A changed id without page checksums

It cannot be detected. `flipped_bit_of_an_id_gives_the_valid_file_of_another_id` writes two tables that differ in one id, and their files differ in one bit, with statistics and page indexes.
Checking that the bounds are attained, or the pages' bounds, would catch only some further changes. Refusing files without checksums would refuse the defaults of pandas and pyarrow. A text file has the same limit.
