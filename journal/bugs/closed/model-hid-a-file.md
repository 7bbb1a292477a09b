# A built-in model ran in place of a file of the same name

**Found by.** An independent review of 951aeee.

**How it showed.** `--ic merger`, beside a GADGET file called `merger`, simulated the built-in model.

**Cause.** The program asked whether a file exists only for names that are not models.

**Fix.** A name that is both is refused. The message offers `./merger` for the file and `merger:` for the model.

**Test.** `test_a_file_with_the_name_of_a_model` in `tests/cli/test_inputs_as_they_are.py`.

**Cost.** None.
