/*
 * Tells a hosted device what only Samba knows, and passes its notices on. It decides nothing.
 * The other side of each exchange is in internal/device/files/hosted.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "includes.h"
#include "smbd/smbd.h"
#include "smbd/globals.h"
#include "system/filesys.h"
#include "lib/util/sys_rw.h"
#include "libcli/security/security.h"
#include "version.h"
#include <sys/ioctl.h>
#include <sys/un.h>

#define ORDER_CLOSE 0x7601
#define ORDER_LOCK 0x7602
#define ASK_LOCKED "vouch.locked"
#define ASK_NAME "vouch.name/"
#define ASK_TARGET "vouch.target/"

#define MAX_TRIES 10

/* `vouch smb serve` looks for this in the file. */
const char vouch_built_for[] = "\nBuilt for Samba " SAMBA_VERSION_STRING " of package " PACKAGE "\n";

/* These describe the client's latest open or close, which Samba may follow with some of its own. */
static bool denies_writers, met_lock, goes_again, is_abandoned;

static ssize_t ask(const files_struct *fsp, const char *question, char *answer, size_t size)
{
	char path[PATH_MAX];
	int fd = fsp_get_pathref_fd(fsp);

	return getxattr(fd == AT_FDCWD ? "." : sys_proc_fd_path(fd, path, sizeof(path)), question, answer, size);
}

static int vouch_openat(vfs_handle_struct *handle, const files_struct *dirfsp, const struct smb_filename *name,
                        files_struct *fsp, const struct vfs_open_how *how)
{
	int fd = SMB_VFS_NEXT_OPENAT(handle, dirfsp, name, fsp, how);
	bool locks = denies_writers && fsp->op != NULL && (how->flags & O_ACCMODE) != O_RDONLY;
	int error = fd == -1 || (locks && ioctl(fd, ORDER_LOCK) != 0) ? errno : 0;

	goes_again |= error == ESTALE;
	if (fd != -1 && error != 0) {
		close(fd);
		met_lock = true;
		fd = -1;
	}
	errno = error;
	return fd;
}

static NTSTATUS vouch_create_file(vfs_handle_struct *handle, struct smb_request *req, files_struct *dirfsp,
                                  struct smb_filename *name, uint32_t access, uint32_t sharing, uint32_t disposition,
                                  uint32_t options, uint32_t attributes, uint32_t oplock,
                                  const struct smb2_lease *lease, uint64_t allocation, uint32_t private_flags,
                                  struct security_descriptor *sd, struct ea_list *eas, files_struct **result, int *info,
                                  const struct smb2_create_blobs *in, struct smb2_create_blobs *out)
{
	NTSTATUS status;

	/* Full access includes this right, which means nothing for a file, and which Samba gives only with an execute
	 * bit. */
	if (is_named_stream(name) || (VALID_STAT(name->st) && !S_ISDIR(name->st.st_ex_mode))) {
		access |= access & GENERIC_ALL_ACCESS ? FILE_GENERIC_ALL : 0;
		access &= ~(GENERIC_ALL_ACCESS | FILE_DELETE_CHILD);
	}
	/* Samba has found the file already. If a colleague's revision has replaced it since, it must look again. */
	for (int tries = 1;; tries++) {
		if (req != NULL) {
			denies_writers =
			    !(sharing & FILE_SHARE_WRITE) && VALID_STAT(name->st) && !is_named_stream(name);
			met_lock = goes_again = is_abandoned = false;
		}
		status = SMB_VFS_NEXT_CREATE_FILE(handle, req, dirfsp, name, access, sharing, disposition, options,
		                                  attributes, oplock, lease, allocation, private_flags, sd, eas, result,
		                                  info, in, out);
		/* Samba takes the most that is allowed from a file's mode, which says nothing of its folder. */
		if (NT_STATUS_EQUAL(status, NT_STATUS_MEDIA_WRITE_PROTECTED) && access & MAXIMUM_ALLOWED_ACCESS) {
			access = (access & ~MAXIMUM_ALLOWED_ACCESS) | FILE_GENERIC_READ | FILE_GENERIC_EXECUTE;
			goes_again = true;
		}
		if (NT_STATUS_IS_OK(status) || req == NULL || !goes_again || tries == MAX_TRIES) {
			break;
		}
		status = filename_convert_dirfsp(req, handle->conn, smb_fname_str_dbg(name),
		                                 filename_create_ucf_flags(req, disposition), 0, &dirfsp, &name);
		if (!NT_STATUS_IS_OK(status)) {
			return status;
		}
	}
	if (req != NULL && NT_STATUS_EQUAL(status, NT_STATUS_ACCESS_DENIED) &&
	    (met_lock || lgetxattr(name->base_name, ASK_LOCKED, NULL, 0) == 0)) {
		return NT_STATUS_SHARING_VIOLATION;
	}
	return status;
}

static int vouch_close(vfs_handle_struct *handle, files_struct *fsp)
{
	/* SMB2 CLOSE sets closing. So does smbcontrol's close-share, which spoils the tree's status first.
	 * Samba's own opens have no op. That of a resource fork's file ends as the client's stream does. */
	if (fsp->op != NULL) {
		is_abandoned = !fsp->fsp_flags.closing || !NT_STATUS_IS_OK(handle->conn->tcon->status);
	}
	if (!is_abandoned && !fsp->fsp_flags.is_pathref && !fsp->fsp_flags.is_directory) {
		ioctl(fsp_get_pathref_fd(fsp), ORDER_CLOSE);
	}
	return SMB_VFS_NEXT_CLOSE(handle, fsp);
}

static NTSTATUS vouch_get_real_filename_at(vfs_handle_struct *handle, files_struct *dirfsp, const char *name,
                                           TALLOC_CTX *ctx, char **found)
{
	char question[XATTR_NAME_MAX + 1], answer[NAME_MAX];
	ssize_t size;

	if (snprintf(question, sizeof(question), ASK_NAME "%s", name) >= (int)sizeof(question)) {
		return NT_STATUS_NOT_SUPPORTED; /* Samba then reads the directory. */
	}
	size = ask(dirfsp, question, answer, sizeof(answer));
	if (size == -1) {
		return map_nt_error_from_unix(errno);
	}
	*found = talloc_strndup(ctx, answer, size);
	return *found != NULL ? NT_STATUS_OK : NT_STATUS_NO_MEMORY;
}

/* Most links are shown as files. Samba asks this of a file that it meets in the middle of a path. */
static int vouch_readlinkat(vfs_handle_struct *handle, const files_struct *dirfsp, const struct smb_filename *name,
                            char *target, size_t size)
{
	char question[XATTR_NAME_MAX + 1];
	int length = SMB_VFS_NEXT_READLINKAT(handle, dirfsp, name, target, size);

	if (length == -1 &&
	    snprintf(question, sizeof(question), ASK_TARGET "%s", name->base_name) < (int)sizeof(question)) {
		length = (int)ask(dirfsp, question, target, size);
	}
	return length;
}

struct notice {
	uint32_t action, filter;
	char path[PATH_MAX];
};

static void hear_notice(struct tevent_context *ev, struct tevent_fd *fde, uint16_t flags, void *data)
{
	vfs_handle_struct *handle = data;
	struct notice notice = {0};

	if (sys_read((int)(intptr_t)handle->data, &notice, sizeof(notice) - 1) <= 0) {
		exit_server_cleanly("the hosted device has stopped");
	}
	notify_fname(handle->conn, notice.action, notice.filter, notice.path);
}

/* The device takes changes only from a process that it has greeted. Without it there is no share. */
static int vouch_connect(vfs_handle_struct *handle, const char *service, const char *user)
{
	struct sockaddr_un address = {.sun_family = AF_UNIX};
	int fd = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
	struct tevent_fd *notices = NULL;
	char greeting;

	strlcpy(address.sun_path, lp_parm_const_string(SNUM(handle->conn), "vouch", "socket", ""),
	        sizeof(address.sun_path));
	all_string_sub(address.sun_path, "%u", user, sizeof(address.sun_path));
	if (connect(fd, (struct sockaddr *)&address, sizeof(address)) == 0 && sys_read(fd, &greeting, 1) == 1) {
		notices = tevent_add_fd(handle->conn->sconn->ev_ctx, handle, fd, TEVENT_FD_READ, hear_notice, handle);
	}
	if (notices == NULL) {
		close(fd);
		errno = ENOTCONN;
		return -1;
	}
	tevent_fd_set_auto_close(notices);
	handle->data = (void *)(intptr_t)fd;
	return SMB_VFS_NEXT_CONNECT(handle, service, user);
}

static struct vfs_fn_pointers calls = {
    .connect_fn = vouch_connect,
    .create_file_fn = vouch_create_file,
    .openat_fn = vouch_openat,
    .close_fn = vouch_close,
    .readlinkat_fn = vouch_readlinkat,
    .get_real_filename_at_fn = vouch_get_real_filename_at,
};

static_decl_vfs;

NTSTATUS samba_init_module(TALLOC_CTX *ctx)
{
	if (strcmp(samba_version_string(), SAMBA_VERSION_STRING) != 0) {
		return NT_STATUS_REVISION_MISMATCH;
	}
	/* Samba registers its built-in modules only if it finds no other. */
	static_init_vfs(ctx);
	return smb_register_vfs(SMB_VFS_INTERFACE_VERSION, "vouch", &calls);
}
