"""Django's database backend `quirelog.django`, and the choice of its session for each request."""

from .middleware import BaseSessionRouter
from .scope import use_session

__all__ = ["BaseSessionRouter", "use_session"]
