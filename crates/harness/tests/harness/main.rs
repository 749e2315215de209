mod checker;
mod processes;
