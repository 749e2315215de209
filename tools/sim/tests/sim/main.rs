mod defects;
mod seeds;
