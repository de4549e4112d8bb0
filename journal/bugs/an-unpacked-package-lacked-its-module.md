# An unpacked package did not find Samba's module

`vouch smb serve` looked only under `/usr/lib`, so after `dpkg-deb -x` it asked for a module that lay beside it. It now looks in its own tree first.

**Test.** `TestAPackageHasItsModuleWhereverItIsUnpacked`.
