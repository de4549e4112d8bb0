/*
 * Samba needs a Unix account for each login. When the module is preloaded, these take them from the file
 * $VOUCH_SMB_ACCOUNTS, so that the machine gets no new accounts, and no login has the rights of an old one.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include <grp.h>
#include <pwd.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static struct passwd *find(const char *name, uid_t uid)
{
	const char *path = getenv("VOUCH_SMB_ACCOUNTS");
	FILE *file = path != NULL ? fopen(path, "re") : NULL;
	struct passwd *account = NULL;

	if (file != NULL) {
		do {
			account = fgetpwent(file);
		} while (account != NULL &&
		         (name != NULL ? strcmp(account->pw_name, name) != 0 : account->pw_uid != uid));
		fclose(file);
	}
	return account;
}

struct passwd *getpwnam(const char *name) { return find(name, 0); }

struct passwd *getpwuid(uid_t uid) { return find(NULL, uid); }

int getgrouplist(const char *user, gid_t group, gid_t *groups, int *count)
{
	int room = *count;

	*count = 1;
	if (room < 1) {
		return -1;
	}
	groups[0] = group;
	return 1;
}
