mod fixture;
mod oracle;
mod properties;
mod shapes;
