# A SCIM filter with `\u00e9` was refused

A filter's strings are JSON's, but the library's parser takes only capital hex digits. Filters in addresses are now capitalized before it sees them. `FuzzAFilterFindsAnyName` found that in two seconds.
