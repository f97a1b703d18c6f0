# A key file that all users can read was used silently

Found by a model, in a review.

**Symptom.** A key file with mode 0644 gave no message.

**Cause.** Only `keygen` set the mode, and a copy to each radio often loses it.

**Fix.** The radio warns, and starts. A refusal would keep a radio that ran with 81be83c off the air after an upgrade, without making the key secret again.
A FAT stick or a read-only mount also has no way to comply. The radio does not change the mode, since other accounts may need the file.

The first version warned on standard output, before the line with the radio's address, which programs parse. The test found that.

**Test.** `test_key_file_that_all_can_read_is_used_with_a_warning`.
