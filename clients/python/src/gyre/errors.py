"""The exceptions of the client. Invalid arguments raise `ValueError` or `TypeError` instead."""


class GyreError(Exception):
    """The base class of the client's exceptions."""


class ApiError(GyreError):
    """An error reply. `code` is stable, such as `epoch_pruned`; the message is for people."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class HistoryChangedError(GyreError):
    """The cluster was restored or replaced since the client's first reply. Create a new client."""


class UnavailableError(GyreError):
    """No node answered within `retry_timeout`. A write may or may not have been saved."""
