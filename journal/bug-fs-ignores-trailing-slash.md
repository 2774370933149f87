# `spate fs` ignored a trailing slash after a file

Found by the clients' tester, as a lead. `chmod 600 file/` and `cat file/` acted on the file, where coreutils fails.

**Cause.** A parsed path has no trailing slash. The first fix checked it only in `touch`, `ln`, `mv` and `rm`, and there only in part.

**Fix.** `OperandCommand` checks every operand that has one.

**Cost.** One more stat for such an operand.

**Test.** `FsCommandIT.trailingSlashAfterFileFailsEveryCommand` failed before the fix.
