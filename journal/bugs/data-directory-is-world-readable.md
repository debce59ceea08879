# Every local user could read a data directory

**Found by** an independent model tester. It has no script.

Outside systemd, the input log had mode 644 in directories of mode 755, because only the umask restricted them.

A node now removes the group's and others' permissions from its data directory when it creates or opens it, which also covers the files of earlier releases. New files have mode 600,
for a mounted volume whose mode the node may not change; it logs a warning there. The test is `other_users_can_read_neither_a_new_nor_an_existing_directory`.

**Cost:** a program that reads the directory must run as the node's user.
