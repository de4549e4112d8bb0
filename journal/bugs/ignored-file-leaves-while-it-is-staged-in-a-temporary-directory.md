# Ignored file leaves while it is staged in a temporary directory

- **Case:** `*.dump` has long been ignored. A program writes 9 MiB in a directory from mkdtemp, and renames that to x.dump as it closes it. No revision has the bytes, so no server or colleague may.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `mayBeRenamed` looks at the file's own name, and not at its directories' (`taint.mayLeave` does look at those). Control: `mkstemp`.
- **Fix:** It came later. A first patch, in the history before `826335e1`, mended it, and was not fully tested.
- **Marked test:** `issues/staged-uploads/ignored-file-leaves-while-it-is-staged-in-a-temporary-directory`.
