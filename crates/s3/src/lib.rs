//! A bulk storage stand-in that serves the S3 API from a directory.
