mod checker;
mod processes;
mod replies;
