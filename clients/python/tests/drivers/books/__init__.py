"""A Django application for the tests. Its module is also the project's settings."""

import os

_OPTIONS = {"urls": os.environ.get("BOOKS_URL", "")}

SECRET_KEY = "only for tests"
ALLOWED_HOSTS = ["testserver"]
TIME_ZONE = "America/New_York"
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
ROOT_URLCONF = "books.urls"
DATABASES = {
    "default": {"ENGINE": "quirelog.django", "NAME": os.environ.get("BOOKS_SESSION", ""), "OPTIONS": _OPTIONS},
    "sqlite": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"},
}
INSTALLED_APPS = [f"django.contrib.{name}" for name in ("admin", "auth", "contenttypes", "sessions", "messages")]
INSTALLED_APPS += ["books"]
MIDDLEWARE = [
    "books.urls.HeaderSessionRouter",
    "django.contrib.sessions.middleware.SessionMiddleware",
    "django.contrib.auth.middleware.AuthenticationMiddleware",
    "django.contrib.messages.middleware.MessageMiddleware",
]
_CONTEXT_PROCESSORS = [
    "django.template.context_processors.request",
    "django.contrib.auth.context_processors.auth",
    "django.contrib.messages.context_processors.messages",
]
TEMPLATES = [
    {
        "BACKEND": "django.template.backends.django.DjangoTemplates",
        "APP_DIRS": True,
        "OPTIONS": {"context_processors": _CONTEXT_PROCESSORS},
    }
]
